// Makes all calls of a script at once through the installed package, and prints each outcome.
import { readFileSync } from "node:fs";
import { CustodyClient, CustodyError, Verifier } from "@purlane/custody";

const script = JSON.parse(readFileSync(process.argv[2], "utf8"));
const client = new CustodyClient({
  url: script.urls,
  token: script.token,
  verifier: script.policy ? await Verifier.parsePolicy(script.policy) : undefined,
  approvals: script.approvals,
  retryTimeoutMS: 1000 * script.retry_timeout,
  maxPendingRequests: script.max_pending_requests,
});
const methods = {
  sign_payout: (call) => client.signPayout(call.payout),
  sign_message: (call) => client.signMessage(call.request_id, call.key_id, new TextEncoder().encode(call.message)),
  get_receipt: (call) => client.getReceipt(call.request_id),
  cancel_request: (call) => client.cancelRequest(call.request_id, call.key_id),
  create_key: (call) => client.createKey(call.key_id),
};
for (const outcome of await Promise.allSettled(script.calls.map((call) => methods[call.method](call)))) {
  if (outcome.status === "rejected" && !(outcome.reason instanceof CustodyError)) throw outcome.reason;
  console.log(JSON.stringify({ value: outcome.value, code: outcome.reason?.code, detail: outcome.reason?.detail }));
}
