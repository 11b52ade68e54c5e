"""The FUSE operations on a version and its overlay."""
