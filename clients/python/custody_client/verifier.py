"""Offline verification of receipts, cancellations and keys."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from hashlib import sha256
from typing import Literal

from .encoding import WHITE_SPACE, decode_base64, parse_object, require_strings
from .errors import VerificationError, check_condition
from .payout import SALT_SIZE, open_instruction, parse_payout
from .policy import Policy, verify_signature

REQUEST_TYPE, ACTIVATION_TYPE, CANCELLATION_TYPE = 1, 2, 6
CANCELLATION_FIELDS = {"entry", "proof", "request_id"}
RECEIPT_FIELDS = CANCELLATION_FIELDS | {"key_id", "message", "salt", "signature"}
PRIVATE_RECEIPT_FIELDS = RECEIPT_FIELDS | {"instruction", "instruction_salt"}


def _normalize_bank(name: str) -> str:
    """A BIC with the branch code XXX equals its first eight characters."""
    return re.sub(r"\A([a-z0-9]{4}[a-z]{2}[a-z0-9]{2})xxx\Z", r"\1", name.lower())


@dataclass(frozen=True)
class Verified:
    """What an authentic receipt or cancellation proves."""

    kind: Literal["receipt", "cancellation"]
    request_id: str
    key_id: str
    submitter_id: str
    # The agreed Unix time of the entry, and its position in the log.
    timestamp_ms: int
    index: int
    # The payout's fields, or None for a cancellation or a message that is no payout.
    payout: dict[str, str] | None

    def get_payout(self, bank: str | None = None) -> dict[str, str]:
        """Returns a whole payout that replaces nothing. With bank, it must also name that bank, and not be past its pay_by date."""
        payout = self.payout
        if payout is None:
            raise VerificationError(f"{self.kind} is not of a payout")
        check_condition("replaces" not in payout, "payout replaces another one that may be paid; only `custody bank accept` can decide it")
        check_condition("instruction_hash" not in payout, "receipt lacks the instruction of its payout; sending the payout again returns the whole receipt")
        if bank is not None:
            check_condition("executing_bank" in payout, "payout names no executing_bank, so another bank could pay it too")
            check_condition(_normalize_bank(payout["executing_bank"]) == _normalize_bank(bank), f"executing_bank is {payout['executing_bank']!r}, expected {bank!r}")
            today = datetime.now(UTC).date().isoformat()
            check_condition(payout.get("pay_by", today) >= today, f"pay_by date {payout.get('pay_by')} has passed")
        return payout


def _read_ids(entry: bytes, expected_type: int, offset: int) -> list[str]:
    """Returns the IDs of the key, the request and the submitter, which start at offset."""
    check_condition(entry[:1] == bytes([expected_type]), f"entry has another type than {expected_type}")
    ids = []
    for _ in range(3):
        check_condition(offset < len(entry), "entry has a wrong length")
        end = offset + 1 + entry[offset]
        ids.append(entry[offset + 1 : end].decode("latin-1"))
        offset = end
    check_condition(offset == len(entry), "entry has a wrong length")
    return ids


class Verifier:
    """Verifies with the trust policy alone, on any thread. Each method raises a VerificationError that names the cause.

    That is not sufficient for paying: only `custody bank accept` knows the voids and the earlier payments.
    """

    def __init__(self, policy_text: str) -> None:
        self._policy = Policy(policy_text)

    def verify_receipt(self, receipt: Mapping[str, object] | str) -> Verified:
        """Verifies a receipt or a cancellation. Pass JSON from elsewhere as a string, so that a repeated name is detected."""
        fields = parse_object(receipt.strip(WHITE_SPACE)) if isinstance(receipt, str) else dict(receipt)
        # A response of POST /v1/cancel wraps the object in a member that names its kind.
        member_name = None
        if len(fields) == 1:
            ((member_name, wrapped),) = fields.items()
            fields = dict(wrapped) if isinstance(wrapped, dict) else {}
        verified = self._verify_fields({name: value for name, value in fields.items() if name != "replaced"})
        check_condition(member_name in (None, verified.kind), f"member {member_name!r} holds a {verified.kind}")
        if "replaced" in fields:
            first = self._verify_fields(fields["replaced"])
            is_first_payout = first.kind == "receipt" and first.request_id == (verified.payout or {}).get("replaces")
            check_condition(is_first_payout, "replaced is not the receipt that the message names in replaces")
        return verified

    def verify_key(self, key: Mapping[str, object]) -> None:
        """Verifies that the key's entry is in the log, and activates that public key under that ID."""
        fields = require_strings(key)
        check_condition(fields.keys() == {"key_id", "public_key", "entry", "proof"}, "expected the fields of a key")
        entry = decode_base64(fields["entry"])
        self._policy.verify_proof(entry, fields["proof"])
        check_condition(len(entry) > 41 and entry[0] == ACTIVATION_TYPE and len(entry) >= 42 + entry[41], "entry is no activation")
        is_same_key = entry[9:41] == decode_base64(fields["public_key"]) and entry[42 : 42 + entry[41]].decode("latin-1") == fields["key_id"]
        check_condition(is_same_key, "entry activates another key")

    def _verify_fields(self, value: object) -> Verified:
        fields = require_strings(value)
        check_condition(set(fields) in (CANCELLATION_FIELDS, RECEIPT_FIELDS, PRIVATE_RECEIPT_FIELDS), "expected the fields of a receipt or a cancellation")
        is_cancellation = "signature" not in fields
        entry = decode_base64(fields["entry"])
        index = self._policy.verify_proof(entry, fields["proof"])
        key_id, request_id, submitter_id = _read_ids(entry, CANCELLATION_TYPE, 9) if is_cancellation else _read_ids(entry, REQUEST_TYPE, 81)
        timestamp_ms = int.from_bytes(entry[1:9])
        check_condition(request_id == fields["request_id"], "request_id differs from the entry's")
        if is_cancellation:
            return Verified("cancellation", request_id, key_id, submitter_id, timestamp_ms, index, None)

        message, salt = decode_base64(fields["message"]), decode_base64(fields["salt"])
        check_condition(key_id == fields["key_id"], "key_id differs from the entry's")
        check_condition(len(salt) == SALT_SIZE and sha256(salt + message).digest() == entry[49:81], "commitment does not match")
        verify_signature(entry[17:49], message, decode_base64(fields["signature"]), "signature")
        payout = parse_payout(message)
        check_condition(not payout or (payout["request_id"], payout["key_id"]) == (request_id, key_id), "payout names another request_id or key_id than its entry")
        if "instruction" in fields:
            payout = open_instruction(payout, decode_base64(fields["instruction"]), decode_base64(fields["instruction_salt"]))
        return Verified("receipt", request_id, key_id, submitter_id, timestamp_ms, index, payout)
