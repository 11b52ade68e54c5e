"""Replays traces through the production scheduler and predictors over a modelled link."""
