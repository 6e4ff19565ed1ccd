"""Benchmarks of farsolve and its peers on a local cluster."""
