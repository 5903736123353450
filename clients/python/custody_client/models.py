"""The JSON objects of the gateway. Binary fields are base64."""

from typing import Literal, NotRequired, TypedDict


class OptionalPayoutFields(TypedDict, total=False):
    """An empty field, or None, is absent."""

    # Lists values that the gateway takes for mistakes, but that are correct. It is not signed.
    accept_values: list[str] | None
    reference: str | None
    pay_by: str | None
    replaces: str | None
    bic: str | None
    bank_code: str | None
    clearing_system: str | None
    debtor_bank_code: str | None
    debtor_clearing_system: str | None
    end_to_end_id: str | None
    execution_date: str | None
    creditor_reference: str | None
    creditor_reference_type: str | None
    purpose: str | None
    category_purpose: str | None
    service_level: str | None
    local_instrument: str | None
    charge_bearer: str | None
    beneficiary_ultimate_name: str | None
    beneficiary_street: str | None
    beneficiary_building_number: str | None
    beneficiary_postal_code: str | None
    beneficiary_town: str | None
    beneficiary_region: str | None
    beneficiary_country: str | None
    beneficiary_address_line_1: str | None
    beneficiary_address_line_2: str | None
    debtor_ultimate_name: str | None
    debtor_street: str | None
    debtor_building_number: str | None
    debtor_postal_code: str | None
    debtor_town: str | None
    debtor_region: str | None
    debtor_country: str | None
    debtor_address_line_1: str | None
    debtor_address_line_2: str | None


class Payout(OptionalPayoutFields):
    """A private payout. docs/reference/private-payouts.md has the rules of its fields.

    request_id is the payout's permanent ID. Store it before the first call, and use it for every retry.
    amount is a decimal such as "12.50". It is a string, because a float could be rounded.
    """

    request_id: str
    key_id: str
    amount: str
    currency: str
    executing_bank: str
    scheme: Literal["sepa", "general"]
    debtor_name: str
    debtor_account: str
    beneficiary: str
    account: str


class Receipt(TypedDict):
    """json.dumps of a receipt is a line for `custody bank accept`.

    Only the receipt of sign_payout has the instruction, without which no bank pays a private payout.
    """

    request_id: str
    key_id: str
    message: str
    salt: str
    signature: str
    entry: str
    proof: str
    instruction: NotRequired[str]
    instruction_salt: NotRequired[str]
    replaced: NotRequired["Receipt"]


class Cancellation(TypedDict):
    """Proves that a request ID was never signed, and never will be."""

    request_id: str
    entry: str
    proof: str


class CancelResult(TypedDict, total=False):
    """Has the cancellation, or the receipt if the request was logged first."""

    cancellation: Cancellation
    receipt: Receipt


class Key(TypedDict):
    """A derived key, with the log entry that activated it."""

    key_id: str
    public_key: str
    entry: str
    proof: str
