"""The canonical forms of a payout's message and instruction."""

import json
import re
from collections.abc import Callable
from datetime import date
from hashlib import sha256

from .encoding import WHITE_SPACE, encode_base64, match_syntax
from .errors import VerificationError, check_condition
from .models import OptionalPayoutFields

MAX_INSTRUCTION_SIZE = 8192
SALT_SIZE = 16

OPTIONAL_MEMBERS = {"account", "executing_bank", "pay_by", "replaces"}
PAYOUT_MEMBERS = {"amount", "beneficiary", "currency", "key_id", "reference", "request_id", "type"}
PRIVATE_MEMBERS = {"amount", "blinding_id", "currency", "executing_bank", "instruction_hash", "key_id", "request_id", "type"}
OPTIONAL_PRIVATE_MEMBERS = {"pay_by", "replaces"}
INSTRUCTION_MEMBERS = {"account", "beneficiary", "debtor_account", "debtor_name", "reference", "scheme"}
OPTIONAL_INSTRUCTION_MEMBERS = set(OptionalPayoutFields.__annotations__) - OPTIONAL_PRIVATE_MEMBERS - {"accept_values"}

# The table is part of the message format, and does not follow changes of ISO 4217.
DECIMALS_BY_CURRENCY = {
    currency: decimals
    for decimals, currencies in {0: "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF", 3: "BHD IQD JOD KWD LYD OMR TND", 4: "CLF UYW"}.items()
    for currency in currencies.split()
}


def _build_lenient_pattern(text: str) -> str:
    """Matches text in either letter case, with any character escaped."""
    pattern = ""
    for character in text:
        escape = "" if character == "u" else r"\\?"
        pattern += rf"(?:{escape}{character}|\\(?:u00|x)(?:{ord(character):x}|{ord(character.upper()):x}))"
    return pattern


TYPE_NAME_PATTERN = _build_lenient_pattern("type")
TYPE_PREFIX_SYNTAX = re.compile(_build_lenient_pattern("custody/payout/"), re.IGNORECASE)
QUOTED_TYPE_SYNTAX = re.compile(TYPE_NAME_PATTERN + """[:=>]*["']["':=>]*""" + TYPE_PREFIX_SYNTAX.pattern, re.IGNORECASE)
# A comment or an escape follows the name, so the value may be anywhere after it.
INTERRUPTED_TYPE_SYNTAX = re.compile(TYPE_NAME_PATTERN + r"""["':=>]*(?=[/#]|\\[^"])""", re.IGNORECASE)
INVISIBLE_BYTES = bytes(byte for byte in range(256) if not ord("!") <= byte <= ord("~"))
# A JSON string's content up to its next escape. Canonical text has no control character but the tab and the line feed, which JSON escapes.
PLAIN_TEXT_PATTERN = r'[^"\\\x00-\x1f\x7f-\x9f\ufffd]*'
BLINDING_ID_SYNTAX = re.compile("[0-9a-f]{8}")
HASH_SYNTAX = re.compile("[A-Za-z0-9+/]{42}[AEIMQUYcgkosw048]=")
CURRENCY_SYNTAX = re.compile("[A-Z]{3}")
AMOUNT_SYNTAX = re.compile(r"(0|[1-9][0-9]*)(?:\.([0-9]+))?")
DATE_SYNTAX = re.compile("([0-9]{4})-([0-9]{2})-([0-9]{2})")
UUID_SYNTAX = re.compile("[0-9a-fA-F]{32}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")
IBAN_SYNTAX = re.compile("[A-Za-z]{2}[0-9]{2}[A-Za-z0-9]{11,30}")


def _compile_members(required_names: set[str], optional_names: set[str]) -> re.Pattern[str]:
    """Matches the canonical JSON of an object with these members: sorted, without spaces, and with canonical text that only reference may lack."""
    text = rf'(?![{WHITE_SPACE}]|\\[nt]){PLAIN_TEXT_PATTERN}(?:\\(?:["\\]|[nt](?!")){PLAIN_TEXT_PATTERN})*(?<![{WHITE_SPACE}])'
    pattern = ""
    for name in sorted(required_names | optional_names):
        not_empty = "" if name == "reference" else '(?!")'
        pattern += f'(?:"{name}":"{not_empty}{text}"(?:,(?=")|(?=}})))' + ("" if name in required_names else "?")
    return re.compile("{" + pattern + "}")


PAYOUT_SYNTAX = _compile_members(PAYOUT_MEMBERS, OPTIONAL_MEMBERS)
PRIVATE_SYNTAX = _compile_members(PRIVATE_MEMBERS, OPTIONAL_PRIVATE_MEMBERS)
INSTRUCTION_SYNTAX = _compile_members(INSTRUCTION_MEMBERS, OPTIONAL_INSTRUCTION_MEMBERS)

_decode_members: Callable[[str], tuple[dict[str, str], int]] = json.JSONDecoder().raw_decode


def _parse_members(data: bytes, subject: str, syntax: re.Pattern[str]) -> dict[str, str]:
    text = data.decode(errors="replace")  # No value may have U+FFFD.
    if not syntax.fullmatch(text):
        raise VerificationError(f"{subject} is not canonical")
    return _decode_members(text)[0]


def normalize_iban(account: str) -> str | None:
    """Returns the electronic form of an account that has the form of an IBAN. A UUID is no IBAN."""
    iban = re.sub("[ .-]", "", account)
    return iban.upper() if IBAN_SYNTAX.fullmatch(iban) and not UUID_SYNTAX.fullmatch(account) else None


def has_valid_check_digits(iban: str) -> bool:
    number = int("".join(str(int(character, 36)) for character in iban[4:] + iban[:4]))
    return number % 97 == 1 and iban[2:4] not in ("00", "01", "99")


def _check_account(account: str) -> None:
    if iban := normalize_iban(account):
        check_condition(account == iban, "payout has an IBAN with separators or lower case")
        check_condition(has_valid_check_digits(iban), "payout has an IBAN with wrong check digits")


def _check_date(text: str) -> None:
    year, month, day = map(int, match_syntax(DATE_SYNTAX, text, "payout has an invalid pay_by date").groups())
    try:
        date(2000 + year % 400, month, day)  # The calendar repeats after 400 years, and date has no year 0.
    except ValueError:
        raise VerificationError("payout has an invalid pay_by date") from None


def _has_payout_type(message: bytes) -> bool:
    """Is true if a JSON parser, however lenient, could find a payout's type in the visible ASCII of message. It takes linear time."""
    text = message.translate(None, INVISIBLE_BYTES).decode()
    if QUOTED_TYPE_SYNTAX.search(text):
        return True
    name = INTERRUPTED_TYPE_SYNTAX.search(text)
    return name is not None and TYPE_PREFIX_SYNTAX.search(text, name.end()) is not None


def parse_payout(message: bytes) -> dict[str, str] | None:
    """Returns the members of a canonical payout message, or None for an opaque message."""
    is_private = message.endswith(b'"type":"custody/payout/v4"}')
    if not is_private and not _has_payout_type(message):
        return None
    if is_private:
        payout = _parse_members(message, "payout message", PRIVATE_SYNTAX)
        is_valid = BLINDING_ID_SYNTAX.fullmatch(payout["blinding_id"]) and HASH_SYNTAX.fullmatch(payout["instruction_hash"])
        check_condition(is_valid, "payout has an invalid blinding_id or instruction_hash")
    else:
        payout = _parse_members(message, "payout message", PAYOUT_SYNTAX)
        version = 3 if "replaces" in payout else 2 if OPTIONAL_MEMBERS & payout.keys() else 1
        check_condition(payout["type"] == f"custody/payout/v{version}", "payout has a wrong type")
        _check_account(payout.get("account", ""))
    if replaces := payout.get("replaces"):
        check_condition(re.fullmatch("[ -~]{1,128}", replaces) and replaces != payout["request_id"], "payout replaces an invalid request ID or itself")
    check_condition(CURRENCY_SYNTAX.fullmatch(payout["currency"]), "payout has an invalid currency")
    integer, fraction = match_syntax(AMOUNT_SYNTAX, payout["amount"], "payout has an invalid amount").groups("")
    check_condition(len(fraction) == DECIMALS_BY_CURRENCY.get(payout["currency"], 2) and 1 <= len((integer + fraction).lstrip("0")) <= 18, "payout has an invalid amount")
    if "pay_by" in payout:
        _check_date(payout["pay_by"])
    return payout


def open_instruction(payout: dict[str, str] | None, instruction: bytes, salt: bytes) -> dict[str, str]:
    """Returns the record of a private payout: its message, with the instruction's members in place of the hash and the blinding ID."""
    if payout is None or "instruction_hash" not in payout:
        raise VerificationError("receipt has an instruction, but its message has no instruction_hash")
    has_hash = encode_base64(sha256(salt + instruction).digest()) == payout["instruction_hash"]
    check_condition(len(instruction) <= MAX_INSTRUCTION_SIZE and len(salt) == SALT_SIZE and has_hash, "instruction does not match the message's instruction_hash")
    record = payout | _parse_members(instruction, "instruction", INSTRUCTION_SYNTAX)
    del record["blinding_id"], record["instruction_hash"]
    return record
