"""The client of the gateway."""

import json
import ssl
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from dataclasses import replace
from typing import cast
from urllib.parse import quote

from .batcher import Batcher, BatcherOptions, Gateways, Result
from .comparison import compare_payout
from .encoding import decode_base64, encode_base64
from .errors import CustodyError, check_condition
from .models import CancelResult, Key, Payout, Receipt
from .payout import open_instruction, parse_payout
from .transport import Transport, parse_problem
from .verifier import Verified, Verifier

MAX_BATCH_SIZE = 1000

# A lone surrogate stays in the text, where it fails only its own request. Its escape, or a NaN, would make the whole body invalid.
_encode_json = json.JSONEncoder(allow_nan=False, ensure_ascii=False).encode


def _format_receipt_path(request_id: str) -> str:
    """A proxy can turn the path of the ID a//b into that of a/b, so the query repeats an ID with a slash."""
    encoded = quote(request_id, safe="")
    return f"/v1/receipts/{encoded}?request_id={encoded}" if "/" in request_id else f"/v1/receipts/{encoded}"


def _encode_replacement(first_payout: Mapping[str, object], payout: Mapping[str, object]) -> str:
    if not payout.get("replaces") or first_payout.get("request_id") != payout["replaces"]:
        raise ValueError(f"the request_id of first_payout is {first_payout.get('request_id')!r}, but replaces is {payout.get('replaces')!r}")
    return f"{_encode_json(first_payout)},{_encode_json(payout)}"


def _merge_results(first: Result | CustodyError, last: Result | CustodyError) -> Result | CustodyError:
    """Returns last. A receipt that lacks replaced gets the error in first as first_payout_error, which fails its check."""
    if isinstance(first, CustodyError) and isinstance(last, dict) and not last.get("replaced"):
        return cast(Result, {**last, "first_payout_error": str(first)})
    return last


class CustodyClient:
    """Calls a gateway. Share one client: it merges concurrent calls into batches, and retries each with the same ID.

    Each method returns a future at once. Call its result method, or await asyncio.wrap_future of it.
    A future fails with a CustodyError. After the code "unavailable", repeat the same call.

    url is the gateway, or several gateways of one submitter. token is the content of the gateway's token file.
    Without a verifier, the client compares each answer with its request, but checks no signature. No attempt starts more than
    retry_timeout seconds after the call. The maximums apply to each method, and a request beyond max_pending_requests gets "overloaded".
    Lookups and cancellations take one call each, so max_concurrent_single_calls replaces max_concurrent_calls for them.
    approvals has the parsed contents of up to 16 approval files. Each signing call carries them all, so use one
    client for each approved batch.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        verifier: Verifier | None = None,
        approvals: Sequence[Mapping[str, object]] = (),
        tls_context: ssl.SSLContext | None = None,
        retry_timeout: float = 30,
        max_concurrent_calls: int = 16,
        max_concurrent_single_calls: int = 128,
        max_pending_requests: int = 100_000,
    ) -> None:
        urls = [url] if isinstance(url, str) else url
        options = BatcherOptions(Gateways(len(urls)), MAX_BATCH_SIZE, max_concurrent_calls, max_pending_requests, retry_timeout)
        single = replace(options, max_batch_size=1, max_concurrent_calls=max_concurrent_single_calls)
        if not (retry_timeout > 0 and max_concurrent_calls > 0 and max_concurrent_single_calls > 0 and max_pending_requests > 0):
            raise ValueError(f"expected positive limits, got {options} and max_concurrent_single_calls={max_concurrent_single_calls}")
        transport = Transport(urls, token, tls_context)
        approvals_member = f',"approvals":{json.dumps(list(approvals))}' if approvals else ""

        def create_batcher(path: str, list_name: str, result_name: str, other_members: str = "", temporary_code: str | None = None, element_count: int = 1) -> Batcher[Result]:
            """Each request has element_count elements of the list: one, or a first payout and its replacement."""

            def send_batch(gateway_index: int, requests: list[bytes]) -> list[Result | CustodyError]:
                response = transport.send_call(gateway_index, path, b'{"%b":[%b]%b}' % (list_name.encode(), b",".join(requests), other_members.encode()))
                results = cast(dict[str, list[dict[str, Result]]], response)["results"]
                if len(results) != element_count * len(requests):
                    raise CustodyError("unavailable", f"the response has {len(results)} results, expected {element_count * len(requests)}")
                parsed = [result.get(result_name) or parse_problem(result.get("error"), "a result is malformed") for result in results]
                return parsed if element_count == 1 else [_merge_results(first, last) for first, last in zip(parsed[::2], parsed[1::2], strict=True)]

            return Batcher(replace(options, max_batch_size=MAX_BATCH_SIZE // element_count, temporary_code=temporary_code), True, send_batch)

        self._verifier = verifier
        self._payouts: Batcher[Receipt] = create_batcher("/v1/payouts", "payouts", "receipt", approvals_member)
        self._replacements: Batcher[Receipt] = create_batcher("/v1/payouts", "payouts", "receipt", approvals_member, element_count=2)
        self._messages: Batcher[Receipt] = create_batcher("/v1/sign-batch", "requests", "receipt", approvals_member)
        # A creation gets unknown_key only while the root key of its namespace is being generated.
        self._keys: Batcher[Key] = create_batcher("/v1/keys", "key_ids", "key", temporary_code="unknown_key")
        self._lookups = Batcher[Receipt](single, False, lambda index, paths: [cast(Receipt, transport.send_call(index, paths[0].decode()))])
        self._cancellations = Batcher[CancelResult](single, True, lambda index, bodies: [cast(CancelResult, transport.send_call(index, "/v1/cancel", bodies[0]))])

    def sign_payout(self, payout: Payout, *, first_payout: Payout | None = None) -> Future[Receipt]:
        """Signs a private payout. The same fields give a receipt for the same log entry, so repeating the call pays nothing twice.

        first_payout is the signed payout that payout replaces. Each attempt sends it again, so that the gateway has it even if it is archived.
        """
        requested = dict(payout)  # The caller may change payout before the answer arrives.

        def check_receipt(receipt: Receipt) -> None:
            # The replacement is logged, so the code must be "unavailable" and not that of the first payout.
            first_error = receipt.get("first_payout_error")
            check_condition(first_error is None, f"the receipt lacks replaced, because the first payout got {first_error}")
            verified = self._check_answer(receipt, {"request_id": requested.get("request_id"), "key_id": requested.get("key_id")}, "instruction")
            record = verified.payout if verified else None
            if record is None:
                message = parse_payout(decode_base64(receipt["message"]))
                record = open_instruction(message, decode_base64(receipt["instruction"]), decode_base64(receipt["instruction_salt"]))
            compare_payout(requested, record)

        if first_payout is None:
            return self._payouts.submit_request(lambda: _encode_json(requested), check_receipt)
        first = dict(first_payout)
        return self._replacements.submit_request(lambda: _encode_replacement(first, requested), check_receipt)

    def sign_message(self, request_id: str, key_id: str, message: bytes, *, accept_values: Sequence[str] = ()) -> Future[Receipt]:
        """Signs bytes, which every party can read. accept_values lists a payout's ID that is correct although it looks like a missing value."""
        request = {"request_id": request_id, "key_id": key_id, "message": encode_base64(message)}
        override = {"accept_values": accept_values} if accept_values else {}
        return self._messages.submit_request(lambda: _encode_json({**request, **override}), lambda receipt: self._check_answer(receipt, request, "signature"))

    def get_receipt(self, request_id: str) -> Future[Receipt]:
        """Returns the receipt of a logged request, without its instruction. "not_found" does not mean that it never will be logged."""
        expected = {"request_id": request_id}
        return self._lookups.submit_request(lambda: _format_receipt_path(request_id), lambda receipt: self._check_answer(receipt, expected, "signature"))

    def cancel_request(self, request_id: str, key_id: str) -> Future[CancelResult]:
        """Makes sure that an ID is never signed, unless it is logged already. Only a cancellation permits a new ID for the same debt."""

        def check_result(result: CancelResult) -> None:
            check_condition(len(result) == 1, "expected either a cancellation or a receipt")
            if "receipt" in result:
                self._check_answer(result["receipt"], {"request_id": request_id}, "signature")
            else:
                self._check_answer(result["cancellation"], {"request_id": request_id, "signature": None}, "entry")

        return self._cancellations.submit_request(lambda: _encode_json({"request_id": request_id, "key_id": key_id}), check_result)

    def create_key(self, key_id: str) -> Future[Key]:
        """Creates a key in one of the submitter's namespaces, or returns it if it exists."""

        def check_key(key: Key) -> None:
            check_condition(key["key_id"] == key_id, "it is that of another request")
            if self._verifier:
                self._verifier.verify_key(key)

        return self._keys.submit_request(lambda: _encode_json(key_id), check_key)

    def _check_answer(self, answer: Mapping[str, object], expected: Mapping[str, object], required_name: str) -> Verified | None:
        check_condition(required_name in answer and all(answer.get(name) == value for name, value in expected.items()), "it is that of another request")
        return self._verifier.verify_receipt(answer) if self._verifier else None
