"""Operating-system services: durable files, locks and the allocator."""
