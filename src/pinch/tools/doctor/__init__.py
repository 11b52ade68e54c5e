"""Checks of what a run needs, through the code that a run uses."""
