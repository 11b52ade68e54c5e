"""The server of `pinch mount`, whose readers no exit status can warn (journal/mount-lifetime.md)."""
