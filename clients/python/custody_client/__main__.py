"""Verifies a file of receipts and cancellations offline, with the options of `custody verify`."""

import argparse
import codecs
import io
import sys
from collections.abc import Iterator
from pathlib import Path

from .encoding import WHITE_SPACE, format_object
from .errors import VerificationError, check_condition
from .verifier import Verifier

MAX_LINE_LENGTH = 1 << 20


def read_lines(path: Path) -> Iterator[str]:
    """Only a line feed ends a line. A byte that is not UTF-8 becomes a surrogate."""
    with path.open("rb") as file:
        encoding = "utf-16" if file.peek(2)[:2] in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE) else "utf-8-sig"
        text = io.TextIOWrapper(file, encoding, errors="surrogateescape", newline="\n")
        while line := text.readline(MAX_LINE_LENGTH):
            check_condition(len(line) < MAX_LINE_LENGTH, f"a line exceeds the limit of {MAX_LINE_LENGTH} characters")
            yield line


def verify_file(verifier: Verifier, path: Path, prints_payouts: bool, bank: str | None) -> bool:
    printed_indexes: set[int] = set()
    valid_counts = {"receipt": 0, "cancellation": 0}
    invalid_count = 0
    for number, line in enumerate(read_lines(path), 1):
        if not line.strip(WHITE_SPACE):
            continue
        try:
            line.encode()
            verified = verifier.verify_receipt(line)
            payout = verified.get_payout(bank) if prints_payouts else None
        except (VerificationError, UnicodeError) as error:
            print(f"line {number}: {error}", file=sys.stderr)
            invalid_count += 1
            continue
        valid_counts[verified.kind] += 1
        if payout and verified.index not in printed_indexes:
            printed_indexes.add(verified.index)
            sys.stdout.buffer.write(f"{format_object(payout)}\n".encode())
    report = sys.stderr if prints_payouts else sys.stdout
    if valid_counts["cancellation"]:
        print(f"{valid_counts['cancellation']} cancellations are valid; a cancellation authorizes no payment", file=report)
    print(f"{valid_counts['receipt']} of {valid_counts['receipt'] + invalid_count} receipts are valid", file=report)
    if prints_payouts:
        print("This is not sufficient for paying: `custody bank accept` also checks the key, the voids and the earlier payments.", file=report)
    return any(valid_counts.values()) and invalid_count == 0


def run_command() -> int | str:
    """Returns the argument of sys.exit."""
    parser = argparse.ArgumentParser(prog="python -m custody_client", description=__doc__)
    parser.add_argument("--payouts", action="store_true", help="require whole payouts that replace nothing, and print each once")
    parser.add_argument("--bank", action="append", help="also require this executing_bank, and a pay_by date that has not passed")
    parser.add_argument("policy", type=Path)
    parser.add_argument("receipts", type=Path)
    arguments = parser.parse_args()
    banks = arguments.bank or [None]
    if len(banks) > 1:
        return "--bank is repeated, expected one value"
    try:
        verifier = Verifier(arguments.policy.read_text("utf-8"))
        return 0 if verify_file(verifier, arguments.receipts, arguments.payouts or banks[0] is not None, banks[0]) else 1
    except (OSError, ValueError) as error:
        return str(error)


sys.exit(run_command())
