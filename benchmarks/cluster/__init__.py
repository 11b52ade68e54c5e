"""Benchmarks of the cluster alone: publishing, serving and repair."""
