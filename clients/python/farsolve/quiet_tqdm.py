"""A module runs once, in one thread. Two threads in catch_warnings() would restore each other's filters."""

import warnings

with warnings.catch_warnings():
    warnings.simplefilter("ignore")  # that a notebook has no widgets, and gets a line of text
    from tqdm.auto import tqdm

__all__ = ["tqdm"]
