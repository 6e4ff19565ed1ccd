"""Work on the side. A ThreadPoolExecutor takes none once the main thread has ended, though others go on."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")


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
