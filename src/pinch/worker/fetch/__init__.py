"""Transfers and verifies block ranges from storage nodes and other workers."""
