"""HTTP client and server helpers, tokens and TLS."""
