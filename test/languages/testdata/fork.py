"""Forks while the only permitted call is in progress, and prints the outcome of a call in the child."""

import os
import signal
import sys

from custody_client import CustodyClient

client = CustodyClient(sys.argv[1], "token", max_concurrent_single_calls=1)
earlier_modules = set(sys.modules)
# Retry-After keeps the worker waiting for 2 s.
pending = client.get_receipt("parent")
if os.fork() == 0:
    signal.alarm(20)  # A deadlock ends the child without output.
    print(client.get_receipt("child").exception(), flush=True)
    os._exit(0)
os.wait()
print(pending.exception())
# A fork during a worker's import would leave that module incomplete in the child.
if imported_modules := set(sys.modules) - earlier_modules:
    sys.exit(f"the call has imported {sorted(imported_modules)}, expected no module")
