#!/bin/sh
# Calls each route of the gateway and prints four receipts, one a line.
#
#   examples/curl/sign.sh http://127.0.0.1:7400 DIR/gateway/token > receipts.jsonl
#   custody verify --policy DIR/policy.txt receipts.jsonl
#
# It needs curl and jq.
set -eu
gateway_url=${1:?usage: sign.sh GATEWAY_URL TOKEN_FILE}
token=$(cat "${2:?usage: sign.sh GATEWAY_URL TOKEN_FILE}")

# The token goes through standard input, where other users cannot list it.
# --retry repeats a 429 or a 503 with the same request ID, which is safe.
call_gateway() {
	path=$1
	shift
	printf 'Authorization: Bearer %s\n' "$token" |
		curl --silent --show-error --fail --retry 5 --header @- \
			--header 'Content-Type: application/json' "$@" "$gateway_url$path"
}

# The message is the base64 of "pay 12.50 EUR".
call_gateway /v1/sign --data '{"request_id": "example/1", "key_id": "key-0", "message": "cGF5IDEyLjUwIEVVUg=="}'

call_gateway /v1/receipts/example%2F1

# A batch has status 200 even if some requests fail, so check each result.
results=$(call_gateway /v1/sign-batch --data '{"requests": [
	{"request_id": "example/2", "key_id": "key-0", "message": "cGF5IDcuMDAgRVVS"},
	{"request_id": "example/3", "key_id": "key-1", "message": "cGF5IDkuMDAgRVVS"}]}')
printf '%s' "$results" | jq --compact-output '.results[] | .receipt // error(.error.detail)'
