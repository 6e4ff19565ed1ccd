"""A compressed working day: many users' jobs, while workers crash and pause."""
