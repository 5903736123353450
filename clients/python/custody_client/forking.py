"""Keeps a fork from copying a held lock of OpenSSL or of the resolver, on which the child would block for ever."""

import os
import sys
import threading
import time

# Bounds the wait of a fork for an ending thread, whose ID a new thread may have taken.
THREAD_EXIT_TIMEOUT = 5


class ForkGuard:
    """Encloses native calls that release the interpreter lock. Any number of threads may be inside, and a fork waits until none is.

    It is not reentrant. Do not wait for a socket inside it.
    """

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._entry_lock = threading.Lock()
        self._condition = threading.Condition()
        self._thread_count = 0
        self._exiting_thread_ids: list[int] = []

    def __enter__(self) -> None:
        with self._entry_lock, self._condition:
            self._thread_count += 1

    def __exit__(self, *_: object) -> None:
        with self._condition:
            self._thread_count -= 1
            self._condition.notify()

    def announce_exit(self) -> None:
        """A thread calls this last. OpenSSL takes a global lock when a thread ends, after its Python code, so a fork waits for that too."""
        with self._entry_lock:
            self._exiting_thread_ids = [*self._list_exiting_threads(), threading.get_native_id()]

    def _list_exiting_threads(self) -> list[int]:
        """Only Linux shows them."""
        return [thread_id for thread_id in self._exiting_thread_ids if os.path.exists(f"/proc/self/task/{thread_id}")]

    def exclude_threads(self) -> None:
        self._entry_lock.acquire()
        with self._condition:
            self._condition.wait_for(lambda: self._thread_count == 0)
        deadline = time.monotonic() + THREAD_EXIT_TIMEOUT
        while self._list_exiting_threads() and time.monotonic() < deadline:
            time.sleep(0.001)
        self._exiting_thread_ids = []

    def admit_threads(self) -> None:
        self._entry_lock.release()


fork_guard = ForkGuard()

if sys.platform != "win32":
    os.register_at_fork(before=fork_guard.exclude_threads, after_in_parent=fork_guard.admit_threads, after_in_child=fork_guard.reset_state)
