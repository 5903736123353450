// Makes all calls of a script at once through the installed package, and prints each outcome.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import { CustodyClient, CustodyError, Verifier } from "@purlane/custody";

// Node compiles its HTTP client at the first fetch. On a busy host that can take seconds, which would count as a gateway's stall.
const server = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
await once(server, "listening");
await (await fetch(`http://127.0.0.1:${server.address().port}`)).text();
server.close();
server.closeAllConnections();

const script = JSON.parse(readFileSync(process.argv[2], "utf8"));
const client = new CustodyClient({
  url: script.urls,
  token: script.token,
  verifier: script.policy ? await Verifier.parsePolicy(script.policy) : undefined,
  approvals: script.approvals,
  retryTimeoutMS: 1000 * script.retry_timeout,
  maxConcurrentCalls: script.max_concurrent_calls,
  maxPendingRequests: script.max_pending_requests,
});
const methods = {
  sign_payout: (call) => client.signPayout(call.payout, call.first_payout),
  sign_message: (call) => client.signMessage(call.request_id, call.key_id, new TextEncoder().encode(call.message), call.accept_values),
  get_receipt: (call) => client.getReceipt(call.request_id),
  cancel_request: (call) => client.cancelRequest(call.request_id, call.key_id),
  create_key: (call) => client.createKey(call.key_id),
};
function describeError(error) {
  if (!(error instanceof CustodyError)) throw error;
  return { code: error.code, detail: error.detail, logged: [error.loggedRequestID, error.loggedKeyID, error.loggedMessage] };
}
const outcomes = [];
for (const call of script.calls) {
  if (call.awaits_earlier_calls) await Promise.all(outcomes);
  if (call.delay) await setTimeout(1000 * call.delay);
  outcomes.push(methods[call.method](call).then((value) => ({ value }), describeError));
}
for (const outcome of await Promise.all(outcomes)) console.log(JSON.stringify(outcome));
