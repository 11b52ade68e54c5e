"""Which source a request goes to, and when it is hedged. No I/O and no clock."""
