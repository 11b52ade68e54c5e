"""A cache node: soft copies of blocks, near the workers of one site."""
