"""Run unmodified analyses on workers far smaller than their datasets."""
