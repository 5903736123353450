"""Makes lookups while the process can start no thread, and while it can start only two."""

import sys
import threading

from custody_client import CustodyClient

start_thread = threading.Thread.start
max_worker_count = 0


def start_limited_thread(thread: threading.Thread) -> None:
    if threading.active_count() > max_worker_count:
        raise RuntimeError("can't start new thread")
    start_thread(thread)


threading.Thread.start = start_limited_thread
client = CustodyClient(sys.argv[1], "token", retry_timeout=120)
for max_worker_count, expected_code in ((0, "overloaded"), (2, "not_found")):
    futures = [client.get_receipt(f"id-{number}") for number in range(200)]
    codes = [future.exception(120).code for future in futures]
    # A worker that has just ended may still count as a thread, which leaves none for a later request.
    if codes[0] != expected_code or set(codes) - {expected_code, "overloaded"}:
        sys.exit(f"a limit of {max_worker_count} workers gives {set(codes)}, expected {expected_code}")
