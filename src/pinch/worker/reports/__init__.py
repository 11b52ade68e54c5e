"""The history of a user's runs, and what `pinch runs` and `pinch report` show of it."""
