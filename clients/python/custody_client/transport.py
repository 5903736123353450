"""Single attempts of HTTP calls."""

import codecs
import http.client
import json
import re
import ssl
from collections.abc import Sequence
from contextlib import closing, suppress
from urllib.parse import SplitResult, urlsplit

from .errors import CustodyError

# The gateway answers within 10 s of the end of a body.
SOCKET_TIMEOUT = 15

# The first connection would import this codec in a worker thread. A child that is forked meanwhile would never find it.
codecs.lookup("idna")


def parse_problem(problem: object, description: str, retry_after: float = 0) -> CustodyError:
    """Returns "unavailable" for an answer that is not the gateway's, since a proxy may have forwarded the call."""
    match problem:
        case {"code": str(code), "detail": str(detail)}:
            return CustodyError(code, detail, retry_after)
    return CustodyError("unavailable", description, retry_after)


def _parse_gateway_url(text: str) -> SplitResult:
    url = urlsplit(text)
    is_loopback = re.fullmatch(r"localhost|127(\.[0-9]+){3}|::1", url.hostname or "")
    if not url.hostname or (url.scheme != "https" and not (url.scheme == "http" and is_loopback)):
        raise ValueError(f"url is {text!r}, expected https, or http on loopback, since the token must not travel in clear")
    return url


class Transport:
    """Moves on to the next gateway after an attempt that may be repeated. It is safe for concurrent use.

    Each call has its own connection. A reused one may have been closed, which would make the outcome unknown.
    """

    def __init__(self, urls: Sequence[str], token: str, tls_context: ssl.SSLContext | None) -> None:
        if not urls:
            raise ValueError("url is an empty list")
        if not re.fullmatch("[!-~]+", token.strip()):
            raise ValueError("token is empty, or has another character than printable ASCII")
        self._urls = [_parse_gateway_url(url) for url in urls]
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._tls_context = tls_context or ssl.create_default_context()
        self._url_index = 0

    def send_call(self, path: str, body: str | None = None) -> object:
        """Sends a POST if there is a body, and otherwise a GET. It raises only a CustodyError."""
        url_index = self._url_index
        try:
            return self._fetch_result(self._urls[url_index], path, body)
        except (CustodyError, OSError, ValueError, http.client.HTTPException) as cause:
            error = cause if isinstance(cause, CustodyError) else CustodyError("unavailable", f"{self._urls[url_index].netloc}: {cause!r}")
        if error.is_retryable:
            self._url_index = (url_index + 1) % len(self._urls)
        raise error

    def _open_connection(self, url: SplitResult) -> http.client.HTTPConnection:
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=SOCKET_TIMEOUT, context=self._tls_context)
        return http.client.HTTPConnection(url.netloc, timeout=SOCKET_TIMEOUT)

    def _fetch_result(self, url: SplitResult, path: str, body: str | None) -> object:
        with closing(self._open_connection(url)) as connection:
            # A proxy may answer 413 and close the connection before it has read the body.
            with suppress(BrokenPipeError, ConnectionResetError):
                connection.request("GET" if body is None else "POST", url.path.rstrip("/") + path, body, self._headers)
            response = connection.getresponse()
            content = response.read()
        if response.status == 200:
            return json.loads(content)
        if response.status == 413:
            raise CustodyError("too_large", content[:200].decode(errors="replace"))
        problem = json.loads(content) if response.headers.get_content_type() == "application/problem+json" else None
        retry_after = response.getheader("Retry-After", "")
        raise parse_problem(problem, f"{url.netloc} answered with the status {response.status}", int(retry_after) if retry_after.isdecimal() else 0)
