"""Decoders that find index columns and targets in files. Content is untrusted."""
