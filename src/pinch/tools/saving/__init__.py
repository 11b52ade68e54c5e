"""`pinch save`: makes parts of a dataset exactly what a run has left (journal/saving.md)."""
