"""The writable layer over a version, which is stored in an output directory."""
