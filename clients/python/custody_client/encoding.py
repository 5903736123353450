"""Strict decoders, under which each value has one encoding."""

import binascii
import json
import re
from itertools import repeat

from .errors import VerificationError, check_condition

# Unicode's White_Space property. str.isspace also accepts four control characters.
WHITE_SPACE = "\t\n\v\f\r \x85\xa0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u2028\u2029\u202f\u205f\u3000"


def encode_base64(data: bytes) -> str:
    return binascii.b2a_base64(data, newline=False).decode()


def decode_base64(text: str) -> bytes:
    try:
        data = binascii.a2b_base64(text)
    except ValueError as error:
        raise VerificationError(f"base64 is invalid: {error}") from None
    check_condition(encode_base64(data) == text, "base64 is not canonical")
    return data


def match_syntax(syntax: re.Pattern[str], text: str, message: str) -> re.Match[str]:
    """Returns the match of the whole text, or raises a VerificationError with message."""
    match = syntax.fullmatch(text)
    if match is None:
        raise VerificationError(message)
    return match


def _build_object(members: list[tuple[str, object]]) -> dict[str, object]:
    built = dict(members)
    check_condition(len(built) == len(members), "JSON has a repeated name")
    return built


# json.loads would build a decoder for each call with this option.
_decode_json = json.JSONDecoder(object_pairs_hook=_build_object).decode


def parse_object(text: str) -> dict[str, object]:
    """Refuses a repeated name, which would show one value to this parser and another to the next."""
    try:
        value = _decode_json(text)
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"JSON is invalid: {error}") from None
    if not isinstance(value, dict):
        raise VerificationError("expected a JSON object")
    return value


def require_strings(value: object) -> dict[str, str]:
    if not isinstance(value, dict) or not all(map(isinstance, value.values(), repeat(str))):
        raise VerificationError("expected an object of strings")
    return value


def format_object(members: dict[str, str]) -> str:
    """Returns canonical JSON."""
    return json.dumps(members, ensure_ascii=False, separators=(",", ":"), sort_keys=True)
