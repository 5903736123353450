#!/bin/sh
# Signs, looks up and cancels payouts at a gateway. It prints five receipts, one a line, which the bank
# BANKDEFF can pay if key-0 may debit DE02120300000000202051, and a cancellation on standard error.
#
#   examples/curl/sign.sh http://127.0.0.1:7400 DIR/gateway/token > receipts.jsonl
#   custody verify --policy DIR/policy.txt receipts.jsonl
#
# It needs curl and jq.
set -eu
gateway_url=${1:?usage: sign.sh GATEWAY_URL TOKEN_FILE}
gateway_url=${gateway_url%/}
token=$(cat "${2:?usage: sign.sh GATEWAY_URL TOKEN_FILE}")

# The token goes through standard input, where other users cannot list it.
# --retry repeats a timeout, a 408, a 429 or a 503 with the same request ID, which is safe. It
# doubles its delay from 1 s and obeys Retry-After. A busy backend also needs jitter.
call_gateway() {
	path=$1
	shift
	printf 'Authorization: Bearer %s\n' "$token" |
		curl --silent --show-error --fail --max-time 12 --retry 5 --header @- \
			--header 'Content-Type: application/json' "$@" "$gateway_url$path"
}

# A private payout is plain fields, and no party sees its payee. The call has status 200 even if
# some payouts fail, so check each result.
results=$(call_gateway /v1/payouts --data '{"payouts": [{
	"request_id": "example/payout-0", "key_id": "key-0", "amount": "12.5", "currency": "EUR", "executing_bank": "BANKDEFF",
	"scheme": "sepa", "debtor_name": "Purlane Payments", "debtor_account": "DE02120300000000202051",
	"beneficiary": "José Núñez", "account": "DE89 3704 0044 0532 0130 00", "reference": "Invoice 6"}]}')
printf '%s' "$results" | jq --compact-output '.results[] | .receipt // error(.error.detail)'

# The other routes take a message, all of which the parties see.
# A payout message is JSON with sorted names and no white space. It names the
# request's ID and key, and its amount has exactly the currency's decimals. A bank pays it
# only if it has an account and names that bank.
build_request() {
	jq --null-input --compact-output --arg id "$1" --arg key "$2" --arg amount "$3" '
		{account: "DE89370400440532013000", amount: $amount, beneficiary: "Example Ltd", currency: "EUR",
			executing_bank: "BANKDEFF", key_id: $key, reference: "Invoice 7", request_id: $id, type: "custody/payout/v2"}
		| {request_id, key_id, message: (tojson | @base64)}'
}

call_gateway /v1/sign --data "$(build_request example/payout-1 key-0 12.50)"

# A lookup returns whatever is logged under the ID, so compare its message with yours.
result=$(call_gateway /v1/receipts/example%2Fpayout-1)
printf '%s' "$result" | jq --compact-output --argjson request "$(build_request example/payout-1 key-0 12.50)" '
	if .message == $request.message then . else error("another payout is logged: \(.message | @base64d)") end'

# A batch of messages also has one result for each.
results=$(call_gateway /v1/sign-batch --data "{\"requests\": [
	$(build_request example/payout-2 key-0 7.00), $(build_request example/payout-3 key-1 9.00)]}")
printf '%s' "$results" | jq --compact-output '.results[] | .receipt // error(.error.detail)'

# Only a cancellation makes it safe to issue a payout of unknown outcome under a new ID. With
# the message in the call, another payout under this ID gives status 409, and not its receipt.
result=$(call_gateway /v1/cancel --data "$(build_request example/payout-4 key-0 3.00)")
printf '%s' "$result" | jq --compact-output '.cancellation // error("the payout is signed")' >&2
