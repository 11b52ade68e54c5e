"""Benchmarks of Pinch and its peers. README.md in this directory describes the method."""
