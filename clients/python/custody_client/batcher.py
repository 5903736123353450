"""Merges requests into batches, and repeats each one until it has a definitive answer."""

import heapq
import itertools
import os
import random
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar
from weakref import WeakSet

from .errors import CustodyError

MIN_BACKOFF, MAX_BACKOFF = 1.0, 4.0
# In characters, and far below the gateway's 64 MiB.
MAX_BATCH_LENGTH = 4 << 20

Result = TypeVar("Result")


@dataclass(frozen=True)
class BatcherOptions:
    max_batch_size: int
    max_concurrent_calls: int
    max_pending_requests: int
    retry_timeout: float


@dataclass
class PendingRequest(Generic[Result]):
    text: str
    # Raises an exception unless the answer is valid, and is that of this request.
    check_answer: Callable[[Result], object]
    deadline: float
    backoff: float = MIN_BACKOFF
    # Is true after an attempt whose outcome is unknown.
    may_be_logged: bool = False
    future: Future[Result] = field(default_factory=Future)


class Batcher(Generic[Result]):
    """No request waits for others to arrive: a batch has those that were queued while all calls were in progress.

    send_batch makes one attempt, and returns a result for each request in order. can_log is false if the requests
    only read. A thread runs only while a request is pending, so there is nothing to close.
    """

    def __init__(self, options: BatcherOptions, can_log: bool, send_batch: Callable[[list[str]], Sequence[Result | CustodyError]]) -> None:
        self._options = options
        self._can_log = can_log
        self._send_batch = send_batch
        self.reset_state()
        _batchers.add(self)

    def reset_state(self) -> None:
        # The condition guards the fields below. The queue is a heap by the time of the next attempt, and then by arrival.
        self._condition = threading.Condition()
        self._queue: list[tuple[float, int, PendingRequest[Result]]] = []
        self._arrivals = itertools.count()
        self._pending_count = 0
        self._worker_count = 0
        self._idle_worker_count = 0

    def submit_request(self, text: str, check_answer: Callable[[Result], object]) -> Future[Result]:
        now = time.monotonic()
        request = PendingRequest(text, check_answer, now + self._options.retry_timeout)
        request.future.set_running_or_notify_cancel()  # Cancelling a future would not withdraw its request.
        with self._condition:
            if self._pending_count >= self._options.max_pending_requests:
                request.future.set_exception(CustodyError("overloaded", f"this client has {self._pending_count} requests in progress, so this one was not sent"))
            else:
                self._pending_count += 1
                self._enqueue_request(request, now)
        return request.future

    def _enqueue_request(self, request: PendingRequest[Result], due_time: float) -> None:
        with self._condition:
            heapq.heappush(self._queue, (due_time, next(self._arrivals), request))
            self._wake_worker()

    def _wake_worker(self) -> None:
        if self._idle_worker_count > 0:
            self._condition.notify()
        elif self._worker_count < self._options.max_concurrent_calls:
            threading.Thread(target=self._run_worker, name="custody-client", daemon=True).start()
            self._worker_count += 1

    def _run_worker(self) -> None:
        while batch := self._take_batch():
            self._attempt_batch(batch)

    def _take_batch(self) -> list[PendingRequest[Result]]:
        """Waits for a request that is due. An empty batch ends the worker."""
        batch: list[PendingRequest[Result]] = []
        with self._condition:
            while self._queue and (delay := self._queue[0][0] - time.monotonic()) > 0:
                self._idle_worker_count += 1
                self._condition.wait(delay)
                self._idle_worker_count -= 1
            now, length = time.monotonic(), 0
            while self._queue and self._queue[0][0] <= now and len(batch) < self._options.max_batch_size and length <= MAX_BATCH_LENGTH:
                batch.append(heapq.heappop(self._queue)[2])
                length += len(batch[-1].text)
            if not batch:
                self._worker_count -= 1
            elif self._queue:
                self._wake_worker()
        return batch

    def _attempt_batch(self, requests: list[PendingRequest[Result]]) -> None:
        now, batch = time.monotonic(), []
        for request in requests:
            if request.deadline < now:
                self._reject_request(request, CustodyError("overloaded", "the retry timeout ended while the request was queued in this client"))
            else:
                batch.append(request)
        try:
            results = self._send_batch([request.text for request in batch]) if batch else []
        except Exception as cause:  # noqa: BLE001 - Each future must get an outcome.
            error = cause if isinstance(cause, CustodyError) else CustodyError("unavailable", repr(cause))
            # One request may make the whole body too large or invalid, and must not fail the others.
            if len(batch) > 1 and error.code in ("too_large", "invalid_request"):
                self._attempt_batch(batch[: len(batch) // 2])
                self._attempt_batch(batch[len(batch) // 2 :])
                return
            results = [error] * len(batch)
        # One random factor keeps the retries of a batch together.
        now, jitter = time.monotonic(), random.random()
        for request, result in zip(batch, results, strict=True):
            if isinstance(result, CustodyError):
                self._retry_request(request, result, now + max(result.retry_after, jitter * request.backoff))
            else:
                self._resolve_request(request, result)

    def _retry_request(self, request: PendingRequest[Result], error: CustodyError, due_time: float) -> None:
        request.may_be_logged |= self._can_log and error.code == "unavailable"
        if not error.is_retryable or due_time > request.deadline:
            self._reject_request(request, error)
            return
        request.backoff = min(2 * request.backoff, MAX_BACKOFF)
        self._enqueue_request(request, due_time)

    def _resolve_request(self, request: PendingRequest[Result], result: Result) -> None:
        try:
            request.check_answer(result)
        except Exception as cause:  # noqa: BLE001 - The answer may have any shape.
            self._reject_request(request, CustodyError("unavailable", f"the gateway's answer is invalid: {cause!r}"))
            return
        with self._condition:
            self._pending_count -= 1
        request.future.set_result(result)

    def _reject_request(self, request: PendingRequest[Result], error: CustodyError) -> None:
        # An earlier attempt can still be logged after a refusal, unless that refusal proves that the ID is taken.
        if request.may_be_logged and error.code not in ("unavailable", "cancelled", "request_id_conflict", "archived"):
            error = CustodyError("unavailable", f"an earlier attempt may be logged, and the last one got {error}")
        with self._condition:
            self._pending_count -= 1
        # Each future has its own exception, since raising one adds to its traceback.
        request.future.set_exception(CustodyError(error.code, error.detail, error.retry_after))


_batchers: WeakSet[Batcher[Any]] = WeakSet()


def _reset_batchers() -> None:
    """A forked child has none of the parent's threads, so it leaves the pending requests to the parent."""
    for batcher in _batchers:
        batcher.reset_state()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_reset_batchers)
