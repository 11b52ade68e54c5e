"""An administrator's operations: creation, installation, backup, garbage collection, local launch."""
