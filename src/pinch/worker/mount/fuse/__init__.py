"""The FUSE wire format, and the threads that read its requests."""
