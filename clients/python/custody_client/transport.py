"""Single attempts of HTTP calls."""

import http.client
import json
import re
import ssl
from collections.abc import Sequence
from contextlib import suppress
from urllib.parse import SplitResult, urlsplit

from .connection import MAX_RESPONSE_SIZE, Connection
from .errors import CustodyError

# The errors with which the gateway states that it has refused a call. Any other status or code leaves the outcome unknown.
REFUSALS_BY_STATUS = {
    400: ("invalid_request",),
    401: ("unauthenticated",),
    403: ("forbidden", "limit_exceeded", "approval_required"),
    404: ("unknown_key", "not_found", "unknown_route"),
    405: ("method_not_allowed",),
    408: ("request_timeout",),
    409: ("request_id_conflict", "archived"),
    410: ("cancelled",),
    429: ("overloaded",),
}


def parse_problem(problem: object, description: str, retry_after: float = 0) -> CustodyError:
    """Returns "unavailable" with description if problem is malformed."""
    match problem:
        case {"code": str(code), "detail": str(detail), **members}:
            logged = {name: value for name in ("logged_request_id", "logged_key_id", "logged_message") if isinstance(value := members.get(name), str)}
            return CustodyError(code, detail, retry_after, **logged)
    return CustodyError("unavailable", description, retry_after)


def _parse_gateway_url(text: str) -> SplitResult:
    url = urlsplit(text)
    is_loopback = re.fullmatch(r"localhost|127(\.[0-9]+){3}|::1", url.hostname or "")
    if not url.hostname or (url.scheme != "https" and not (url.scheme == "http" and is_loopback)):
        raise ValueError(f"url is {text!r}, expected https, or http on loopback, since the token must not travel in clear")
    return url


def _read_result(response: http.client.HTTPResponse, gateway: str) -> object:
    if response.status == 413:
        content = b""
        with suppress(OSError, http.client.HTTPException):  # A proxy may reset the connection after the headers.
            content = response.read(200)
        raise CustodyError("too_large", content.decode(errors="replace"))
    content = response.read(MAX_RESPONSE_SIZE)
    if response.status == 200:
        return json.loads(content)
    problem = json.loads(content) if response.headers.get_content_type() == "application/problem+json" else None
    retry_after = response.getheader("Retry-After", "")
    description = f"{gateway} answered with the status {response.status}"
    error = parse_problem(problem, description, int(retry_after) if re.fullmatch("[0-9]{1,6}", retry_after) else 0)
    if error.code == "unavailable" or error.code in REFUSALS_BY_STATUS.get(response.status, ()):
        raise error
    # A proxy may have forwarded the call before it gave its own error.
    raise CustodyError("unavailable", f"{description} and {error}", error.retry_after)


class Transport:
    """Makes single attempts. It is safe for concurrent use.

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

    def send_call(self, gateway_index: int, path: str, body: bytes | None = None) -> object:
        """Sends a POST if there is a body, and otherwise a GET. It raises only a CustodyError."""
        url = self._urls[gateway_index]
        try:
            return self._fetch_result(url, path, body)
        except (OSError, ValueError, RecursionError, http.client.HTTPException) as cause:
            raise CustodyError("unavailable", f"{url.netloc}: {cause!r}") from None

    def _fetch_result(self, url: SplitResult, path: str, body: bytes | None) -> object:
        host, has_tls = url.hostname or "", url.scheme == "https"
        default_port = http.client.HTTPS_PORT if has_tls else http.client.HTTP_PORT
        with Connection(host, url.port or default_port) as connection:
            if has_tls:
                connection.start_tls(self._tls_context, host)
            exchange = http.client.HTTPConnection(host, url.port or default_port)
            exchange.sock, exchange.default_port = connection, default_port
            # A proxy may answer 413 and close the connection before it has read the body. After any other failure, the read fails too.
            with suppress(OSError):
                exchange.request("GET" if body is None else "POST", url.path.rstrip("/") + path, body, self._headers)
            return _read_result(exchange.getresponse(), url.netloc)
