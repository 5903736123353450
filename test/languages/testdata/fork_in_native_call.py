"""Forks while another thread is in a call of OpenSSL. A lock of this program stands for OpenSSL's own, which the child must not inherit held."""

import os
import ssl
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from unittest.mock import patch

from custody_client import CustodyClient, policy

native_lock, has_entered = threading.Lock(), threading.Event()


def hold_native_lock(*_: object, **__: object) -> None:
    with native_lock:
        has_entered.set()
        time.sleep(0.5)
    raise OSError("the native call has ended")


def call_with_tls() -> None:
    CustodyClient(sys.argv[1].replace("http:", "https:"), "token", retry_timeout=120).get_receipt("id")


def verify_signature() -> None:
    with suppress(OSError):
        policy.verify_signature(bytes(32), b"", bytes(64), "signature")


class ThreadState:
    """Stands for OpenSSL's state of a thread, which is released after the thread's function has returned."""

    def release_state(self) -> None:
        pass

    def __del__(self) -> None:
        with suppress(OSError):
            self.release_state()


thread_local = threading.local()


class StatefulVerifier:
    def verify_receipt(self, _: object) -> None:
        thread_local.state = ThreadState()


def end_worker() -> None:
    CustodyClient(sys.argv[1], "token", verifier=StatefulVerifier()).get_receipt("id")


def check_fork(owner: type, method_name: str, use_client: Callable[[], None]) -> None:
    has_entered.clear()
    with patch.object(owner, method_name, hold_native_lock):
        threading.Thread(target=use_client, daemon=True).start()
        has_entered.wait()
        if os.fork() == 0:
            os._exit(native_lock.locked())
    if os.wait()[1]:
        sys.exit(f"the fork has copied a lock that {method_name} held")


check_fork(policy.Ed25519PublicKey, "from_public_bytes", verify_signature)
check_fork(ThreadState, "release_state", end_worker)
check_fork(ssl.SSLContext, "wrap_socket", call_with_tls)
