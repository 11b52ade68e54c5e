"""The user code of the workflows."""
