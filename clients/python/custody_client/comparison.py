"""Compares the payout of a receipt with that of the call. test/languages checks the normalization against the gateway's."""

import re
from collections.abc import Mapping
from unicodedata import normalize

from .encoding import WHITE_SPACE
from .errors import VerificationError
from .payout import DECIMALS_BY_CURRENCY, has_valid_check_digits, normalize_iban

UNCHANGED_FIELDS = {"request_id", "key_id", "currency", "pay_by", "replaces", "type"}
UPPER_CASE_FIELDS = {"bic", "clearing_system", "debtor_clearing_system", "purpose", "category_purpose", "service_level", "charge_bearer", "beneficiary_country", "debtor_country"}
SEPA_PUNCTUATION = str.maketrans("\u00a0\u2009\u202f\u2018\u2019\u2010\u2011\u2013\u2014", "   ''----")
DECIMAL_SYNTAX = re.compile(r"([0-9]+)(?:\.([0-9]+))?")
ISO_REFERENCE_SYNTAX = re.compile("RF[0-9]{2}[A-Z0-9]{1,21}")


def _normalize_amount(amount: str, currency: str) -> str:
    match = DECIMAL_SYNTAX.fullmatch(amount)
    if match is None:
        return amount
    integer, fraction = match.groups("")
    return f"{integer.lstrip('0') or '0'}.{fraction.ljust(DECIMALS_BY_CURRENCY.get(currency, 2), '0')}".rstrip(".")


def _normalize_field(name: str, value: str, record: Mapping[str, str]) -> str:
    if name in UNCHANGED_FIELDS:
        return value
    if name == "amount":
        return _normalize_amount(value, record["currency"])
    text = normalize("NFC", value.strip(WHITE_SPACE))
    if record["scheme"] == "sepa":
        text = text.translate(SEPA_PUNCTUATION)
    if name == "scheme":
        return text.lower()
    if name in UPPER_CASE_FIELDS:
        return text.upper()
    if name in ("account", "debtor_account"):
        iban = normalize_iban(text)
        return iban if iban and has_valid_check_digits(iban) else text
    if name in ("bank_code", "debtor_bank_code"):
        return text.replace(" ", "").replace("-", "")
    if name == "creditor_reference" and ISO_REFERENCE_SYNTAX.fullmatch(reference := text.replace(" ", "").upper()):
        return reference
    return text


def compare_payout(requested: Mapping[str, object], record: Mapping[str, str]) -> None:
    """Raises a VerificationError unless record is what the gateway builds from requested. An empty field, or None, is absent.

    The normalization takes the currency and the scheme from record, since those two are compared as well.
    """
    completed: dict[str, object] = {"type": record["type"], "reference": "", **requested}
    if completed == record:
        return
    different_names = [name for name, value in requested.items() if value != record.get(name)]
    for name in sorted([*different_names, *(record.keys() - requested.keys())]):
        value, signed_value = requested.get(name), record.get(name, "")
        if name == "accept_values" or (value in (None, "") and (name == "type" or not signed_value)):
            continue
        if not isinstance(value, str) or _normalize_field(name, value, record) != signed_value:
            raise VerificationError(f"the receipt is that of another payout: its {name} differs from the call's")
