"""What the agent shares with its readers: messages, the memory tier and access logs."""
