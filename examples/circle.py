"""The problem of circle.c, in Python."""

import numpy as np

import farsolve

n = 600
length = np.pi / n
distance = np.abs(np.sin(np.pi * np.subtract.outer(np.arange(n), np.arange(n)) / n))
np.fill_diagonal(distance, length / 2 / np.e)
a = -length / (2 * np.pi) * np.log(distance)

density = farsolve.solve(a, np.ones(n))
print(f"charge {length * density.sum():.2f}")
