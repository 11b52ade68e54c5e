"""The worker process that fetches, verifies and caches blocks."""
