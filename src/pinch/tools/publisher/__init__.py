"""Publishes a directory tree as a new version."""
