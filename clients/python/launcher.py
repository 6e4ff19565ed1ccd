#!python
"""Becomes the farsolve command that the package carries. It does not import the package, which is slow."""

import os
import signal
import sys

for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
    signal.signal(ignored_by_python, signal.SIG_DFL)
for folder in sys.path:
    if os.path.isfile(command := os.path.join(folder, "farsolve/bin/farsolve")):
        os.execv(command, [command, *sys.argv[1:]])
sys.exit("the Python package farsolve is gone; install it again")
