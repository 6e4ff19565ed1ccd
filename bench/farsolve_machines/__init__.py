"""Benchmarks on separate machines. They need only the standard library and the bundle."""
