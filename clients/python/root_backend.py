"""Builds this package when pip is given the repository's root, as by a git URL. See ../../pyproject.toml."""

import os
from pathlib import Path

from setuptools.build_meta import *  # noqa: F401, F403

os.chdir(Path(__file__).resolve().parent)
