"""Drives the farsolve command as a user would, and checks its answers with numpy."""

from .api import Response
from .cluster import Cluster, Node
from .command import CommandFailed, Json, Reply, Running, farsolve, program
from .runs import issued
from .system import Errors, System
from .waiting import wait_until

__all__ = [
    "Cluster", "CommandFailed", "Errors", "Json", "Node", "Reply", "Response", "Running", "System",
    "farsolve", "issued", "program", "wait_until",
]
