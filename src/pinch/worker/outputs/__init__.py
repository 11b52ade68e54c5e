"""What a run writes, as it is stored on disk."""
