#!/usr/bin/env bash
# Usage, in a clone: create-fixture.sh COMMIT BASE_PORT [EMPTY_BLOCK_COUNT] >COMMIT.tar.zst
#
# Builds COMMIT, which is 97c0637 or later, and archives a cluster of it that was killed under load,
# with a bank's ledger and the state of a monitor and an audit. The cluster has had a limit, a void,
# a refresh, a freeze and then a snapshot. Its secrets protect nothing. Its log holds its addresses,
# so it runs only on the ports from BASE_PORT: 11400 for 97c0637, 11500 for 9c60989, and 18300 for de5420b.
#
# With an EMPTY_BLOCK_COUNT of 151000 and a COMMIT that has `store archive`, parties 1 to 4 also archive their first messages.
# That directory is too large to store; pass it to the test with -fixture-COMMIT.
set -euo pipefail
commit=$1 base_port=$2 empty_block_count=${3:-3500} source=$(mktemp -d) directory=$(mktemp -d)
trap 'kill $(jobs -pr) 2>/dev/null || true; rm -rf "$source" "$directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$commit" | tar -x -C "$source"
sed -i "s/FirstNumber: c.First,/& EmptyBlockCount: $empty_block_count,/" "$source/test/largelog/logtool/main.go"
go build -C "$source" -o bin/ ./cmd/custody ./test/largelog/logtool
PATH=$source/bin:$PATH
cd "$directory"

start_dev() {
  rm -f dev.json
  custody dev --dir . --keys 3 --base-port "$base_port" &
  dev_pid=$!
  until [ -f dev.json ]; do kill -0 $dev_pid; sleep 0.1; done
}
approve_proposal() { # FILE OPERATION...
  custody governance propose --genesis genesis.json --out "$1" "${@:2}"
  for N in 1 2 3 4 5; do
    custody governance approve --genesis genesis.json --operator-key party-$N/operator.key --out "$1.$N" "$1" >/dev/null
  done
}
apply_proposal() {
  approve_proposal proposal "$@"
  custody governance submit --genesis genesis.json proposal proposal.?
  rm proposal*
}
get_status() { curl --silent "http://127.0.0.1:$((base_port + 11))/status" | jq ".$1"; }
write_descriptor() { # N DIRECTORY
  custody setup descriptor --dir "$2" --keep-from "party-$1" --origin "$(jq -r .origin genesis.json)" --party "$1" \
    --address "127.0.0.1:$((base_port + 10 * $1))" --public-url "http://127.0.0.1:$((base_port + 10 * $1 + 1))"
}
sign_row() {
  echo "$1" >>payouts.csv
  custody sign --gateway "http://127.0.0.1:$base_port" --token-file gateway/token --out receipts.jsonl payouts.csv
}
{
  start_dev
  write_descriptor 1 party-1
  fingerprint=$(custody setup confirm --genesis genesis.json --descriptor party-1/descriptor.json)
  echo request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank | tee stolen.csv >payouts.csv
  sign_row 'first,key-0,12.5,EUR,José Núñez,Week 1,DE89370400440532013000,BANKDEFF'
  cp policy.txt first-policy.txt
  echo 'key-{0..2}' >bank-keys.txt
  custody bank init --state ledger --policy policy.txt --bank BANKDEFF --keys bank-keys.txt --no-earlier-payments
  custody bank accept --state ledger --last-batch 0 receipts.jsonl
  kill $dev_pid
  wait $dev_pid
  logtool extend --dir . --keys 3 --requests 0
  start_dev

  apply_proposal set-limits --currency EUR --max-daily-total 100 key-1
  sign_row 'limited,key-1,60,EUR,"Harbor & Sons, Inc.",,DE89370400440532013000,BANKDEFF'

  custody setup submitter --dir stolen
  apply_proposal add-submitter stolen stolen/submitter.pub
  apply_proposal grant-keys stolen key-0
  custody setup gateway --dir stolen --genesis genesis.json --fingerprint "$fingerprint" --policy policy.txt \
    --submitter-id stolen --listen 127.0.0.1:$((base_port + 90))
  custody gateway --config stolen/gateway.toml 2>>logs/stolen.log &
  echo 'void,key-0,999,EUR,Thief,,DE89370400440532013000,BANKDEFF' >>stolen.csv
  custody sign --gateway http://127.0.0.1:$((base_port + 90)) --token-file stolen/token --out void.jsonl stolen.csv
  apply_proposal void-payouts stolen --since 2026-01-01T00:00:00Z

  for N in 1 2 3 4 5 6 7; do
    custody setup secrets --dir signer-$N --roles signer
    write_descriptor $N signer-$N
    custody setup join --dir signer-$N --roles signer --genesis genesis.json --fingerprint "$fingerprint"
    custody signer --config signer-$N/signer.toml 2>>logs/signer-$N.log &
  done
  apply_proposal change-members signer-?/descriptor.json
  until [ "$(get_status epoch)" = 1 ]; do sleep 0.1; done
  custody setup update --genesis genesis.json --policy policy.txt
  sign_row 'refreshed,key-0,480,JPY,Example KK,,DE89370400440532013000,BANKDEFF'
  custody bank accept --state ledger --last-batch 1 receipts.jsonl
  apply_proposal freeze-keys key-2
  if [[ $(custody store --help) == *'store archive'* ]]; then
    for N in 1 2 3 4; do custody store archive --config party-$N/replica.toml --before "$(date -d tomorrow +%F)" --to "archive-$N"; done
  fi

  # A snapshot is due at each multiple of 4,096 blocks.
  snapshot_height=$((($(get_status height) / 4096 + 1) * 4096))
  custody bench --dir . --keys 1 --rate 100 --message-size 16 --duration 10m &
  until (($(get_status height) > snapshot_height + 20)); do sleep 0.1; done
  sign_row 'last,key-0,1,USD,Example Inc.,,DE89370400440532013000,BANKDEFF'
  custody monitor --policy first-policy.txt --state monitor --once --key key-1
  custody audit --policy first-policy.txt --state audit
  # The retired signers have exited, and are not listed.
  { jobs -pr && jq '.gateway.pid, (.parties[].processes[] | select(.role == "replica").pid)' dev.json; } >logs/pids
  xargs kill -KILL <logs/pids
  wait
} >&2
tar --create --hard-dereference --exclude logs --exclude dev.json --exclude 'archive-?' --owner 0 --group 0 . | zstd -19 --long
