"""Operating-system services: durable files, locks, processes, system calls and the allocator."""
