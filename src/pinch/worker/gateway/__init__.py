"""Serves one version over HTTP and S3, for a run without FUSE and for `pinch serve` (journal/gateway.md)."""
