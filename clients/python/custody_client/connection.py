"""A connection whose timeout depends on its progress."""

import codecs
import io
import selectors
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, Self, TypeVar

from .forking import fork_guard

# The gateway answers within 10 s of the end of a body. The timeout restarts at that point, and after every PROGRESS_SIZE bytes.
PROGRESS_TIMEOUT = 15
PROGRESS_SIZE = 64 << 10
# No batch of this client has a larger response.
MAX_RESPONSE_SIZE = 64 << 20

# The first connection would import this codec in a worker thread. A child that is forked meanwhile would never find it.
codecs.lookup("idna")

# Unlike epoll, poll takes no file descriptor. Windows has only select.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

Value = TypeVar("Value")


def _connect_socket(host: str, port: int) -> socket.socket:
    with fork_guard:
        addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    last_error = OSError(f"{host} has no address")
    for *_, address in addresses:
        try:
            return socket.create_connection((address[0], port), PROGRESS_TIMEOUT / len(addresses))
        except OSError as error:
            last_error = error
    raise last_error


class Connection:
    """Serves http.client as its socket. The real socket does not block, so a fork never waits for the peer."""

    def __init__(self, host: str, port: int) -> None:
        self._restart_timeout()
        self._received_size = 0
        self._socket = _connect_socket(host, port)
        self._socket.setblocking(False)

    def __enter__(self) -> Self:
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self

    def __exit__(self, *_: object) -> None:
        self._socket.close()

    def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        with fork_guard:
            self._socket = context.wrap_socket(self._socket, server_hostname=host, do_handshake_on_connect=False)
        self._run_operation(self._socket.do_handshake, selectors.EVENT_READ)

    def sendall(self, data: bytes) -> None:
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._send_part(remaining[:PROGRESS_SIZE]) :]
        self._restart_timeout()

    def _send_part(self, part: memoryview) -> int:
        return self._record_progress(self._run_operation(lambda: self._socket.send(part), selectors.EVENT_WRITE))

    def receive_into(self, buffer: memoryview) -> int:
        size = self._run_operation(lambda: self._socket.recv_into(buffer), selectors.EVENT_READ)
        self._received_size += size
        if self._received_size >= MAX_RESPONSE_SIZE:
            raise OSError(f"the response exceeds the limit of {MAX_RESPONSE_SIZE} bytes")
        return self._record_progress(size)

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(ConnectionReader(self))

    def close(self) -> None:
        """Does nothing, because http.client calls it before it has read the body."""

    def _restart_timeout(self) -> None:
        self._deadline = time.monotonic() + PROGRESS_TIMEOUT
        self._progress_size = 0

    def _record_progress(self, size: int) -> int:
        self._progress_size += size
        if self._progress_size >= PROGRESS_SIZE:
            self._restart_timeout()
        return size

    def _run_operation(self, operation: Callable[[], Value], plain_event: int) -> Value:
        """Repeats operation whenever the socket is ready. plain_event is what operation waits for without TLS."""
        while True:
            try:
                with fork_guard:
                    return operation()
            except BlockingIOError:
                event = plain_event
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            with Selector() as selector:
                selector.register(self._socket, event)
                timeout = self._deadline - time.monotonic()
                if timeout <= 0 or not selector.select(timeout):
                    raise TimeoutError(f"the call has transferred less than {PROGRESS_SIZE} bytes in {PROGRESS_TIMEOUT} s")


class ConnectionReader(io.RawIOBase):
    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:  # noqa: ANN401 - Python 3.11 has no type for a buffer.
        return self._connection.receive_into(buffer)
