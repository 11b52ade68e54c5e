"""Lazy handles: file objects, the fsspec filesystem and the Zarr store."""
