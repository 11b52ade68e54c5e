"""Two clients at once move a tag that runs resolve, and claim a new tag for different versions."""

import random
from concurrent.futures import ThreadPoolExecutor

from checker.load import Load
from checker.runs import RunPlan

MOVING_TAG = "current"


def race_tags(load: Load, generator: random.Random) -> None:
    dataset = generator.choice(load.datasets)
    versions = [version for version in load.versions if version.startswith(f"{dataset}@")][-2:]
    new_tag = f"claim-{generator.randrange(1 << 60)}"

    def set_tag(version: str, tag: str, *options: str) -> int:
        result = load.pinch.call("tag", version, tag, *options)
        return load.history.append("tag", reference=f"{dataset}@{tag}", version=version, **result)["status"]

    def read_tag(tag: str) -> None:
        load.execute_plans([RunPlan(f"{dataset}@{tag}", pattern="strided", client="tags")])

    with ThreadPoolExecutor(3) as pool:
        if 0 in list(pool.map(lambda version: set_tag(version, new_tag), versions)):
            read_tag(new_tag)
        futures = [pool.submit(set_tag, version, MOVING_TAG, "--force") for version in versions]
        if futures[0].result() == 0:
            read_tag(MOVING_TAG)
        futures[-1].result()
    result = load.pinch.call("tag", f"{dataset}@{new_tag}", "--delete")
    load.history.append("tag", reference=f"{dataset}@{new_tag}", version=None, **result)
