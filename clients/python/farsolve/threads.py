"""Work on the side. A ThreadPoolExecutor takes none once the main thread has ended, though others go on."""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")

# A fork waits for it, so that the child finds neither it locked nor what is locked under it, as in OpenSSL.
# Its holder never waits for the network.
no_fork = threading.RLock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=no_fork.acquire, after_in_parent=no_fork.release,
                        after_in_child=no_fork.release)


def in_thread(call: Callable[..., T], *arguments: Any) -> "Future[T]":
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(call(*arguments))
        except BaseException as problem:
            future.set_exception(problem)

    try:
        threading.Thread(target=run, name="farsolve").start()
    except RuntimeError:  # there are no more threads to be had
        run()
    return future
