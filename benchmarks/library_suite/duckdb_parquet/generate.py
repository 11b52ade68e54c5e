"""Write 12 sessions of 3 million spikes as partitioned Parquet with DuckDB.

Arguments: OUTPUT_DIRECTORY SEED.
"""

import sys

import duckdb
import numpy as np
import pandas as pd

generator = np.random.default_rng(int(sys.argv[2]))
for session in range(12):
    count = int(generator.integers(2_500_000, 3_500_000))
    spikes = pd.DataFrame(
        {name: generator.random(count, "float32") for name in ("amplitude", "depth", "width")}
    )
    spikes = spikes.assign(
        time=np.sort(generator.uniform(0, 3600, count)), unit=generator.integers(0, 500, count)
    )
    duckdb.sql(f"""COPY (SELECT *, {session} AS session FROM spikes) TO '{sys.argv[1]}/spikes'
                   (FORMAT parquet, PARTITION_BY session, OVERWRITE_OR_IGNORE)""")
