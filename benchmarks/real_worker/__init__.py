"""The real worker's mix: analyses that keep 4 cores busy and read 3 to 6 times the budget."""
