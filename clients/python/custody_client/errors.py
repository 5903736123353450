"""The exceptions of the client and of the verifier."""


class CustodyError(Exception):
    """A call has failed. docs/reference/gateway.md lists the codes.

    code is "unavailable" whenever an attempt of the call may have been logged without a receipt.
    retry_after is the least number of seconds before the next attempt.
    A "request_id_conflict" may name the ID's logged spelling, or the logged key and message. logged_message is base64.
    """

    def __init__(
        self, code: str, detail: str, retry_after: float = 0, *, logged_request_id: str | None = None, logged_key_id: str | None = None, logged_message: str | None = None
    ) -> None:
        super().__init__(code, detail, retry_after)
        self.code = code
        self.detail = detail
        self.retry_after = retry_after
        self.logged_request_id = logged_request_id
        self.logged_key_id = logged_key_id
        self.logged_message = logged_message

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"

    @property
    def is_retryable(self) -> bool:
        """Is true if the same call may succeed later."""
        return self.code in ("unavailable", "overloaded", "request_timeout")


class VerificationError(ValueError):
    """A policy, receipt, cancellation or key is not valid."""


def check_condition(condition: object, message: str) -> None:
    """Raises a VerificationError unless condition is true."""
    if not condition:
        raise VerificationError(message)
