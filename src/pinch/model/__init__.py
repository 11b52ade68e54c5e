"""Data formats and protocol messages. No I/O."""
