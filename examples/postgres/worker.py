"""Signs the rows of the table in schema.sql, and stores their receipts.

    python worker.py --database "dbname=shop" --gateway http://127.0.0.1:7400 --token-file cluster/gateway/token --policy cluster/policy.txt

Several workers may run, and each may be killed at any time. A killed worker's transaction rolls back, so another
worker sends the same rows. A repeated request gets a receipt for the same log entry, so nothing is paid twice.
"""

import argparse
import json
import sys
import time
from concurrent.futures import Future, wait
from decimal import Decimal
from pathlib import Path

import psycopg
from custody_client import CustodyClient, CustodyError, Payout, Receipt, Verifier
from psycopg.rows import TupleRow

BATCH_SIZE = 500
IDLE_SECONDS = 1
# A transaction waits this long for its answers. A row without one is due again after RETRY_SECONDS.
ANSWER_SECONDS = 1
RETRY_SECONDS = 10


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


def store_answers(connection: psycopg.Connection[TupleRow], futures: dict[str, Future[Receipt]], request_ids: list[str]) -> None:
    """Stores the receipt or the refusal of each of request_ids that has one. It removes their finished futures."""
    updates: list[tuple[str | None, str | None, str]] = []
    # With one order of the updates, two workers cannot deadlock.
    for request_id in sorted(request_id for request_id in request_ids if futures[request_id].done()):
        try:
            updates.append((json.dumps(futures.pop(request_id).result()), None, request_id))
        except CustodyError as error:
            print(f"{request_id}: {error}", file=sys.stderr)
            # A wrong token or URL says nothing about the row.
            if not error.is_retryable and error.code not in ("unauthenticated", "unknown_route", "method_not_allowed"):
                updates.append((None, str(error), request_id))
    with connection.cursor() as cursor:
        cursor.executemany("UPDATE payouts SET receipt = %s, refusal = %s WHERE request_id = %s AND receipt IS NULL", updates)


def sign_rows(connection: psycopg.Connection[TupleRow], client: CustodyClient, futures: dict[str, Future[Receipt]]) -> int:
    """Sends rows that are due, new ones first, and returns their number. A row whose answer is late stays in futures, and delays no other."""
    with connection.transaction():
        rows = connection.execute(
            "SELECT request_id, key_id, amount, beneficiary, account, reference FROM payouts WHERE receipt IS NULL AND refusal IS NULL AND next_attempt_at <= now() "
            "ORDER BY next_attempt_at LIMIT %s FOR UPDATE SKIP LOCKED",
            [BATCH_SIZE],
        ).fetchall()
        new_futures = {row[0]: client.sign_payout(build_payout(*row)) for row in rows if row[0] not in futures}
        futures.update(new_futures)
        wait(new_futures.values(), ANSWER_SECONDS)
        request_ids = [row[0] for row in rows]
        store_answers(connection, futures, request_ids)
        connection.execute(
            "UPDATE payouts SET next_attempt_at = now() + %s * interval '1 second' WHERE request_id = ANY(%s) AND receipt IS NULL AND refusal IS NULL", [RETRY_SECONDS, request_ids]
        )
    # Another worker may hold these rows by now, so this must not wait for them inside the transaction.
    store_answers(connection, futures, list(futures))
    return len(rows)


def run_worker() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--database", required=True, help="a libpq connection string")
    parser.add_argument("--gateway", required=True)
    parser.add_argument("--token-file", required=True, type=Path)
    parser.add_argument("--policy", required=True, type=Path)
    arguments = parser.parse_args()
    client = CustodyClient(arguments.gateway, arguments.token_file.read_text(), verifier=Verifier(arguments.policy.read_text()))
    futures: dict[str, Future[Receipt]] = {}
    with psycopg.connect(arguments.database, autocommit=True) as connection:
        while True:
            if sign_rows(connection, client, futures) == 0:
                time.sleep(IDLE_SECONDS)


if __name__ == "__main__":
    run_worker()
