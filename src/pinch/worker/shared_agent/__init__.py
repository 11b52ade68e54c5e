"""One budget and one disk cache for all of a user's runs on a machine (journal/shared-agent.md)."""
