"""Merges requests into batches, and repeats each one until it has a definitive answer."""

import copy
import heapq
import itertools
import math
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
from .forking import fork_guard

MIN_BACKOFF, MAX_BACKOFF = 1.0, 4.0
# In bytes, and far below the gateway's 64 MiB.
MAX_BATCH_LENGTH = 4 << 20
# A larger body is halved after an unknown outcome, since a proxy's early 413 can be lost with the connection.
MAX_REPEATED_LENGTH = 512 << 10
# A call that fails after the promised latency, in seconds, marks its gateway as stalled. Only a working gateway answers "overloaded", however late.
STALL_DURATION = 2.0
# For this many seconds, a retry prefers the gateways that are not stalled.
MAX_FALLBACK_DELAY = 8.0
# While a call is in progress, the next batch of first attempts starts no earlier than this many seconds after the previous one, unless it is full.
# A call costs as much CPU time as dozens of its requests.
MIN_BATCH_INTERVAL = 0.005

Result = TypeVar("Result")


@dataclass
class Gateways:
    """Is shared by the batchers of a client, without a lock, since any state is valid."""

    count: int
    # The gateway of first attempts.
    preferred_index: int = 0
    # The gateways whose latest call has failed after STALL_DURATION or longer.
    stalled_indexes: set[int] = field(default_factory=set)

    def list_indexes(self, first_index: int) -> list[int]:
        return [(first_index + offset) % self.count for offset in range(self.count)]

    def advance_preferred_index(self, failed_index: int) -> None:
        """Skips the stalled gateways. If only those remain, it advances only if failed_index is stalled too."""
        if self.preferred_index == failed_index:
            default_index = (failed_index + 1) % self.count if failed_index in self.stalled_indexes else failed_index
            self.preferred_index = next((index for index in self.list_indexes(failed_index + 1) if index not in self.stalled_indexes), default_index)


@dataclass(frozen=True)
class BatcherOptions:
    gateways: Gateways
    max_batch_size: int
    max_concurrent_calls: int
    max_pending_requests: int
    retry_timeout: float
    # A refusal with this code is retried too.
    temporary_code: str | None = None


@dataclass
class PendingRequest(Generic[Result]):
    text: bytes
    # Raises an exception unless the answer is valid, and is that of this request.
    check_answer: Callable[[Result], object]
    future: Future[Result]
    # The earliest and the latest start of the next attempt.
    due_time: float
    deadline: float
    max_batch_size: int
    # The gateway of the next attempt, or None for a first attempt.
    gateway_index: int | None = None
    # The earliest time of another attempt, for each gateway that has failed this request.
    retry_times: dict[int, float] = field(default_factory=dict)
    # A gateway that is not stalled goes first if the request may try it before this time.
    fallback_time: float = 0
    backoff: float = MIN_BACKOFF
    # Is true after an attempt whose outcome is unknown.
    may_be_logged: bool = False


# A heap by the due time, and then by arrival.
RequestQueue = list[tuple[float, int, PendingRequest[Result]]]


def _may_lack_quorum(results: Sequence[object]) -> bool:
    """A gateway without a quorum can answer with status 200. So can a working one whose requests wait for an approval, so such results leave its mark as it is."""
    codes = [result.code for result in results if isinstance(result, CustodyError)]
    return len(codes) == len(results) and "unavailable" in codes


class Batcher(Generic[Result]):
    """An idle batcher sends a request at once. Otherwise a batch has those of MIN_BATCH_INTERVAL, or those that were queued while all calls were in progress.

    A retry never shares a batch with a first attempt, and retries take at most half of the calls, so slow requests delay no new one.
    send_batch makes one attempt at the gateway with the given index, and returns a result for each request in order.
    can_log is false if the requests only read. A thread runs only while a request is pending, so there is nothing to close.
    """

    def __init__(self, options: BatcherOptions, can_log: bool, send_batch: Callable[[int, list[bytes]], Sequence[Result | CustodyError]]) -> None:
        self._options = options
        self._can_log = can_log
        self._send_batch = send_batch
        self.reset_state()
        _batchers.add(self)

    def reset_state(self) -> None:
        # The condition guards the fields below. _queues has a queue for each value of PendingRequest.gateway_index.
        self._condition = threading.Condition()
        self._queues: dict[int | None, RequestQueue[Result]] = {index: [] for index in (None, *range(self._options.gateways.count))}
        self._arrivals = itertools.count()
        self._pending_count = 0
        self._worker_count = 0
        self._idle_worker_count = 0
        self._retrying_worker_count = 0
        # These workers are starting or are waiting for the end of MIN_BATCH_INTERVAL, so they will take a batch without being woken.
        self._collecting_worker_count = 0
        self._last_batch_time = -math.inf

    def submit_request(self, encode_request: Callable[[], str], check_answer: Callable[[Result], object]) -> Future[Result]:
        future: Future[Result] = Future()
        future.set_running_or_notify_cancel()  # Cancelling a future would not withdraw its request.
        try:
            text = encode_request().encode()
        except (TypeError, ValueError, RecursionError) as error:
            future.set_exception(CustodyError("invalid_request", f"the request cannot be encoded, so it was not sent: {error}"))
            return future
        now = time.monotonic()
        with self._condition:
            if self._pending_count >= self._options.max_pending_requests:
                future.set_exception(CustodyError("overloaded", f"this client has {self._pending_count} requests in progress, so this one was not sent"))
            elif not self._wake_worker():
                future.set_exception(CustodyError("overloaded", "this process cannot start a thread, so the request was not sent"))
            else:
                self._pending_count += 1
                self._enqueue_request(PendingRequest(text, check_answer, future, now, now + self._options.retry_timeout, self._options.max_batch_size))
        return future

    def _enqueue_request(self, request: PendingRequest[Result]) -> None:
        """Wakes no worker. A worker that calls it does so once it takes its next batch."""
        with self._condition:
            heapq.heappush(self._queues[request.gateway_index], (request.due_time, next(self._arrivals), request))

    def _wake_worker(self) -> bool:
        """Returns true if a worker exists. Under a limit on threads, the existing workers do all the work."""
        if self._collecting_worker_count > 0:
            return True
        if self._idle_worker_count > 0:
            self._condition.notify()
        elif self._worker_count < self._options.max_concurrent_calls:
            try:
                threading.Thread(target=self._run_worker, name="custody-client", daemon=True).start()
            except RuntimeError:
                return self._worker_count > 0
            self._worker_count += 1
            self._collecting_worker_count += 1
        return True

    def _run_worker(self) -> None:
        while batch := self._take_batch():
            is_retry = batch[0].gateway_index is not None
            self._attempt_batch(batch)
            with self._condition:
                self._collecting_worker_count += 1
                self._retrying_worker_count -= is_retry
        fork_guard.announce_exit()

    def _select_queue(self) -> RequestQueue[Result]:
        """Returns the queue whose request is due first, among those that may use another call. It is empty if there is none."""
        can_retry = 2 * self._retrying_worker_count < self._options.max_concurrent_calls
        return min((queue for index, queue in self._queues.items() if queue and (index is None or can_retry)), key=lambda queue: queue[0], default=[])

    def _can_collect_more(self, queue: RequestQueue[Result]) -> bool:
        calling_count = self._worker_count - self._idle_worker_count - self._collecting_worker_count
        return calling_count > 0 and queue is self._queues[None] and len(queue) < self._options.max_batch_size

    def _wait_for_queue(self) -> RequestQueue[Result]:
        """Returns a queue whose first request is due, or an empty one. The caller holds the condition, and counts as collecting until this returns."""
        while queue := self._select_queue():
            now = time.monotonic()
            if queue[0][0] > now:
                self._collecting_worker_count -= 1
                self._idle_worker_count += 1
                self._condition.wait(queue[0][0] - now)
                self._idle_worker_count -= 1
                self._collecting_worker_count += 1
            elif self._can_collect_more(queue) and now < self._last_batch_time + MIN_BATCH_INTERVAL:
                self._condition.wait(self._last_batch_time + MIN_BATCH_INTERVAL - now)
            else:
                break
        self._collecting_worker_count -= 1
        return queue

    def _take_batch(self) -> list[PendingRequest[Result]]:
        """Waits for a request that is due. An empty batch ends the worker."""
        batch: list[PendingRequest[Result]] = []
        with self._condition:
            if not (queue := self._wait_for_queue()):
                self._worker_count -= 1
                return batch
            now, length, max_size = time.monotonic(), 0, self._options.max_batch_size
            while queue and queue[0][0] <= now and len(batch) < (max_size := min(max_size, queue[0][2].max_batch_size)) and length <= MAX_BATCH_LENGTH:
                batch.append(heapq.heappop(queue)[2])
                length += len(batch[-1].text)
            if batch[0].gateway_index is None:
                self._last_batch_time = now
            else:
                self._retrying_worker_count += 1
            if self._select_queue():
                self._wake_worker()
        return batch

    def _attempt_batch(self, requests: list[PendingRequest[Result]]) -> None:
        now, batch = time.monotonic(), []
        for request in requests:
            if request.deadline < now:
                self._reject_request(request, CustodyError("overloaded", "the retry timeout ended while the request was queued in this client"))
            else:
                batch.append(request)
        if not batch:
            return
        gateways = self._options.gateways
        gateway_index = gateways.preferred_index if batch[0].gateway_index is None else batch[0].gateway_index
        try:
            results = self._send_batch(gateway_index, [request.text for request in batch])
            if not _may_lack_quorum(results):
                gateways.stalled_indexes.discard(gateway_index)
        except Exception as cause:  # noqa: BLE001 - Each future must get an outcome.
            error = cause if isinstance(cause, CustodyError) else CustodyError("unavailable", repr(cause))
            is_stalled = error.is_retryable and error.code != "overloaded" and time.monotonic() - now >= STALL_DURATION
            if is_stalled:
                gateways.stalled_indexes.add(gateway_index)
            else:
                gateways.stalled_indexes.discard(gateway_index)
            # One request may make the whole body too large or invalid, and must not fail the others.
            is_body_refused = len(batch) > 1 and error.code in ("too_large", "invalid_request")
            if is_body_refused or (error.code == "unavailable" and sum(len(request.text) for request in batch) > MAX_REPEATED_LENGTH):
                for request in batch:
                    request.max_batch_size = (len(batch) + 1) // 2
            if is_body_refused:
                for request in batch:
                    self._enqueue_request(request)
                return
            # The ID of a lookup may be the cause of its failure.
            if is_stalled or (error.is_retryable and self._can_log):
                gateways.advance_preferred_index(gateway_index)
            results = [error] * len(batch)
        self._settle_batch(batch, gateway_index, results)

    def _settle_batch(self, batch: list[PendingRequest[Result]], gateway_index: int, results: Sequence[Result | CustodyError]) -> None:
        # One random factor keeps the retries of a batch together.
        now, jitter = time.monotonic(), random.random()
        for request, result in zip(batch, results, strict=True):
            if isinstance(result, CustodyError):
                self._retry_request(request, result, gateway_index, now + max(result.retry_after, jitter * request.backoff))
                continue
            try:
                request.check_answer(result)
            except Exception as cause:  # noqa: BLE001 - The answer may have any shape.
                self._retry_request(request, CustodyError("unavailable", f"the gateway's answer is invalid: {cause!r}"), gateway_index, math.inf)
                continue
            # One failed result does not move the first attempts, since the request may be the cause. Its success elsewhere does.
            if request.gateway_index is not None:
                self._options.gateways.preferred_index = gateway_index
            with self._condition:
                self._pending_count -= 1
            request.future.set_result(result)

    def _retry_request(self, request: PendingRequest[Result], error: CustodyError, failed_index: int, retry_time: float) -> None:
        """retry_time binds only the gateway that has failed. The request goes to the gateway that it may try first."""
        request.may_be_logged |= self._can_log and error.code == "unavailable"
        now, gateways = time.monotonic(), self._options.gateways
        if not request.retry_times or failed_index in gateways.stalled_indexes:
            request.fallback_time = now + min(MAX_FALLBACK_DELAY, (request.deadline - now) / 2)
        request.retry_times[failed_index] = retry_time

        def rank_gateway(index: int) -> tuple[float, float]:
            earliest_time = request.retry_times.get(index, -math.inf)
            return max(earliest_time, request.fallback_time) if index in gateways.stalled_indexes else earliest_time, earliest_time

        request.gateway_index = min(gateways.list_indexes(failed_index), key=rank_gateway)
        request.due_time = max(now, request.retry_times.get(request.gateway_index, -math.inf))
        if not (error.is_retryable or error.code == self._options.temporary_code) or request.due_time >= request.deadline:
            self._reject_request(request, error)
            return
        request.backoff = min(2 * request.backoff, MAX_BACKOFF)
        self._enqueue_request(request)

    def _reject_request(self, request: PendingRequest[Result], error: CustodyError) -> None:
        # An earlier attempt can still be logged after a refusal, unless that refusal proves that the ID is taken.
        if request.may_be_logged and error.code not in ("unavailable", "cancelled", "request_id_conflict", "archived"):
            error = CustodyError("unavailable", f"an earlier attempt may be logged, and the last one got {error}")
        with self._condition:
            self._pending_count -= 1
        # Each future has its own exception, since raising one adds to its traceback.
        request.future.set_exception(copy.copy(error))


_batchers: WeakSet[Batcher[Any]] = WeakSet()


def _reset_batchers() -> None:
    """A forked child has none of the parent's threads, so it leaves the pending requests to the parent."""
    for batcher in _batchers:
        batcher.reset_state()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_reset_batchers)
