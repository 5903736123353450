"""Makes all calls of a script at once through the installed package, and prints each outcome."""

import json
import sys
import time
from concurrent.futures import wait
from pathlib import Path

from custody_client import CustodyClient, CustodyError, Verifier

script = json.loads(Path(sys.argv[1]).read_bytes())
client = CustodyClient(
    script["urls"],
    script["token"],
    verifier=Verifier(script["policy"]) if script["policy"] else None,
    approvals=script.get("approvals", ()),
    retry_timeout=script["retry_timeout"],
    max_concurrent_calls=script.get("max_concurrent_calls", 16),
    max_pending_requests=script["max_pending_requests"],
)
methods = {
    "sign_payout": lambda call: client.sign_payout(call["payout"], first_payout=call.get("first_payout")),
    "sign_message": lambda call: client.sign_message(call["request_id"], call["key_id"], call["message"].encode(), accept_values=call.get("accept_values", ())),
    "get_receipt": lambda call: client.get_receipt(call["request_id"]),
    "cancel_request": lambda call: client.cancel_request(call["request_id"], call["key_id"]),
    "create_key": lambda call: client.create_key(call["key_id"]),
}
futures = []
for call in script["calls"]:
    if call["awaits_earlier_calls"]:
        wait(futures)
    if call["delay"]:
        time.sleep(call["delay"])
    futures.append(methods[call["method"]](call))
for future in futures:
    try:
        print(json.dumps({"value": future.result()}))
    except CustodyError as error:
        print(json.dumps({"code": error.code, "detail": error.detail, "logged": [error.logged_request_id, error.logged_key_id, error.logged_message]}))
