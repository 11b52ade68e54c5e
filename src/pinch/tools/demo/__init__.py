"""A self-contained demonstration: cluster, publish, two runs and a comparison with the local copy."""
