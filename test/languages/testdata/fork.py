"""Forks while the only permitted call is in progress, and prints the outcome of a call in the child."""

import os
import signal
import sys

from custody_client import CustodyClient

client = CustodyClient(sys.argv[1], "token", max_concurrent_single_calls=1)
# Retry-After keeps the worker waiting for 2 s.
pending = client.get_receipt("parent")
if os.fork() == 0:
    signal.alarm(20)  # A deadlock ends the child without output.
    print(client.get_receipt("child").exception(), flush=True)
    os._exit(0)
os.wait()
print(pending.exception())
