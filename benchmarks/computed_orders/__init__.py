"""First runs of loops whose read order is computed."""
