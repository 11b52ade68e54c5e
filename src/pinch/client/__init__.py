"""Lazy handles and the publisher."""
