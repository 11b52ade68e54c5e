import dask.dataframe
import pandas as pd
from comparison import compare_results


def read_file_object(source):
    return pd.read_csv(source.get_file("trials.tsv"), sep="\t").to_dict("list")


def read_urls(source):
    tables = [
        pd.read_csv(source.get_url("trials.tsv"), sep="\t"),
        pd.read_csv(source.get_url("trials.csv.gz")),
        pd.read_parquet(source.get_url("trials.parquet"), filters=[("onset", ">", 1000)]),
        dask.dataframe.read_csv(source.get_url("*.tsv"), sep="\t", blocksize=100_000).compute(),
        dask.dataframe.read_parquet(source.get_url("trials.parquet")).compute(),
    ]
    return [table.to_dict("list") for table in tables]


compare_results(read_file_object)
compare_results(read_urls, ["mount", "url"])
