"""Budget, prefetch and eviction decisions. No I/O."""
