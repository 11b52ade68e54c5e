"""Compute unit quality metrics with 4 DuckDB queries on 4 threads. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import duckdb

duckdb.sql(f"SET threads = 4; CREATE VIEW spikes AS FROM read_parquet('{sys.argv[1]}/spikes/*/*.parquet')")
QUERIES = [
    "SELECT session, unit, count(*), median(amplitude) FROM spikes GROUP BY ALL ORDER BY ALL",
    """SELECT session, floor(time / 60), median(depth) FROM spikes WHERE amplitude > 0.5
       GROUP BY ALL ORDER BY ALL""",
    "SELECT unit, floor(time), count(*) FROM spikes WHERE time BETWEEN 600 AND 900 GROUP BY ALL ORDER BY ALL",
    """SELECT session, unit, count_if(interval_seconds < 0.002) FROM (SELECT session, unit,
       time - lag(time) OVER (PARTITION BY session, unit ORDER BY time) AS interval_seconds FROM spikes)
       GROUP BY ALL ORDER BY ALL""",
]
print(
    "digest", hashlib.sha256(repr([duckdb.sql(query).fetchall() for query in QUERIES]).encode()).hexdigest()
)
