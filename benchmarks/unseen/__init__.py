"""20 held-out idioms, each timed as a first run. They are frozen, and no predictor may be tuned on them."""
