"""Draw the table of runs in docs/benchmarks.md as docs/images/slowdown.svg: python -m benchmarks.plot."""

import math
import re
from pathlib import Path

import jinja2

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
# The heading of each column of wall times -> its label and color.
SERIES = {
    "Best peer.* s": ("Best peer within the budget", "#8b96a5"),
    "Mount s": ("Pinch, mount", "#2b7bb9"),
    "Handles s": ("Pinch, handles", "#e69f00"),
}
LEFT, WIDTH, TOP, ROW_HEIGHT = 200, 600, 64, 19
TEMPLATE = """\
<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {{ right + 24 }} {{ bottom + 30 }}" \
font-family="sans-serif" font-size="12" fill="#1c2430">
<rect width="100%" height="100%" fill="white"/>
<text x="{{ left }}" y="20" font-size="14" font-weight="bold">Wall time over the time on a local copy</text>
{% for label, color in legend|reverse %}
<circle cx="{{ left + 5 + 125 * loop.index0 }}" cy="39" r="4.5" fill="{{ color }}"/>
<text x="{{ left + 15 + 125 * loop.index0 }}" y="43">{{ label }}</text>
{% endfor %}
{% for tick, x in ticks %}
<path d="M{{ x }} {{ top - 10 }}V{{ bottom }}" stroke="{{ '#1c2430' if tick == 1 else '#dde2e8' }}"/>
<text x="{{ x }}" y="{{ bottom + 16 }}" text-anchor="middle">{{ tick }}x</text>
{% endfor %}
{% for name, y, points in rows %}
<text x="{{ left - 10 }}" y="{{ y + 4 }}" text-anchor="end">{{ name }}</text>
<path d="M{{ left }} {{ y }}H{{ right }}" stroke="#eef1f4"/>
{% for x, color in points %}<circle cx="{{ x }}" cy="{{ y }}" r="4.5" fill="{{ color }}"/>{% endfor %}

{% endfor %}
</svg>
"""


def read_slowdowns(text: str) -> dict[str, dict[str, float]]:
    """Return the slowdown by run and color, from the first table with the columns `Run` and `Local s`."""
    table = re.search(r"^\| Run \| Local s \|.*?(?=\n\n|\Z)", text, re.MULTILINE | re.DOTALL)
    if table is None:
        raise SystemExit("found no table that starts with the columns `Run` and `Local s`")
    headings, _, *rows = (
        [cell.strip(" *") for cell in line.split("|")[1:-1]] for line in table[0].splitlines()
    )
    return {
        row[0]: {
            color: float(cell.split()[0]) / float(row[1])
            for pattern, (_, color) in SERIES.items()
            for heading, cell in zip(headings, row, strict=True)
            if cell and re.fullmatch(pattern, heading)
        }
        for row in rows
    }


def draw_slowdowns(slowdowns: dict[str, dict[str, float]]) -> str:
    values = [value for row in slowdowns.values() for value in row.values()]
    low, high = min(1, *values) / 1.1, max(values) * 1.1

    def get_x(value: float) -> float:
        return round(LEFT + WIDTH * math.log(value / low) / math.log(high / low), 1)

    colors = {color for row in slowdowns.values() for color in row}
    return jinja2.Template(TEMPLATE, autoescape=True, trim_blocks=True, keep_trailing_newline=True).render(
        left=LEFT,
        right=LEFT + WIDTH,
        top=TOP,
        bottom=TOP + ROW_HEIGHT * len(slowdowns) - 8,
        legend=[series for series in SERIES.values() if series[1] in colors],
        ticks=[(tick, get_x(tick)) for tick in (1, 1.5, 2, 3, 5, 10, 20, 50) if tick < high],
        rows=[
            (name, TOP + ROW_HEIGHT * index, [(get_x(value), color) for color, value in row.items()])
            for index, (name, row) in enumerate(sorted(slowdowns.items()))
        ],
    )


if __name__ == "__main__":
    plot = draw_slowdowns(read_slowdowns((DOCS_DIRECTORY / "benchmarks.md").read_text()))
    (DOCS_DIRECTORY / "images" / "slowdown.svg").write_text(plot)
