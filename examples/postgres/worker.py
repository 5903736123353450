"""Signs the rows of the table in schema.sql, and stores their receipts.

    python worker.py --database "dbname=shop" --gateway http://127.0.0.1:7400 --token-file cluster/gateway/token --policy cluster/policy.txt

Several workers may run, and each may be killed at any time. A killed worker's transaction rolls back, so another
worker sends the same rows. A repeated request gets a receipt for the same log entry, so nothing is paid twice.
"""

import argparse
import json
import sys
import time
from decimal import Decimal
from pathlib import Path

import psycopg
from custody_client import CustodyClient, CustodyError, Payout, Verifier
from psycopg.rows import TupleRow

BATCH_SIZE = 500
IDLE_SECONDS = 1


def build_payout(request_id: str, key_id: str, amount: Decimal, beneficiary: str, account: str, reference: str) -> Payout:
    """A retry must have the same fields, so none may depend on the time or on a setting that changes."""
    return {
        "request_id": request_id,
        "key_id": key_id,
        "amount": str(amount),
        "currency": "EUR",
        "executing_bank": "BANKDEFF",
        "scheme": "sepa",
        "debtor_name": "Purlane Payments",
        "debtor_account": "DE02120300000000202051",
        "beneficiary": beneficiary,
        "account": account,
        "reference": reference,
    }


def sign_rows(connection: psycopg.Connection[TupleRow], client: CustodyClient) -> int:
    """Returns the number of rows that got a receipt or a refusal."""
    updates: list[tuple[str | None, str | None, str]] = []
    with connection.transaction(), connection.cursor() as cursor:
        cursor.execute(
            "SELECT request_id, key_id, amount, beneficiary, account, reference FROM payouts WHERE receipt IS NULL AND refusal IS NULL LIMIT %s FOR UPDATE SKIP LOCKED",
            [BATCH_SIZE],
        )
        futures = {row[0]: client.sign_payout(build_payout(*row)) for row in cursor.fetchall()}
        for request_id, future in futures.items():
            try:
                updates.append((json.dumps(future.result()), None, request_id))
            except CustodyError as error:
                print(f"{request_id}: {error}", file=sys.stderr)
                # A wrong token says nothing about the row.
                if not error.is_retryable and error.code != "unauthenticated":
                    updates.append((None, str(error), request_id))
        cursor.executemany("UPDATE payouts SET receipt = %s, refusal = %s WHERE request_id = %s", updates)
    return len(updates)


def run_worker() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--database", required=True, help="a libpq connection string")
    parser.add_argument("--gateway", required=True)
    parser.add_argument("--token-file", required=True, type=Path)
    parser.add_argument("--policy", required=True, type=Path)
    arguments = parser.parse_args()
    client = CustodyClient(arguments.gateway, arguments.token_file.read_text(), verifier=Verifier(arguments.policy.read_text()))
    with psycopg.connect(arguments.database, autocommit=True) as connection:
        while True:
            if sign_rows(connection, client) == 0:
                time.sleep(IDLE_SECONDS)


if __name__ == "__main__":
    run_worker()
