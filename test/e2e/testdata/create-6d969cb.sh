#!/usr/bin/env bash
# Usage, in a clone: create-6d969cb.sh [EMPTY_BLOCK_COUNT] >6d969cb.tar.zst
#
# Builds commit 6d969cb, and archives a cluster of it that was killed under load. The
# cluster has had a limit, a change that changed nothing, a refresh, the replacement of
# party 7 and then a snapshot. Its secrets protect nothing. Its log holds its addresses,
# so it runs only on the ports from 11300.
#
# With an EMPTY_BLOCK_COUNT of 151000, parties 1 to 4 also archive their first messages.
# That directory is too large to store; pass it to the test with -fixture-6d969cb.
set -euo pipefail
empty_block_count=${1:-3750} base_port=11300 source=$(mktemp -d) directory=$(mktemp -d)
trap 'kill $(jobs -pr) 2>/dev/null || true; rm -rf "$source" "$directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive 6d969cb | tar -x -C "$source"
sed -i '/flag.Uint64Var(&options.RequestCount/a flag.Uint64Var(\&options.EmptyBlockCount, "empty-blocks", 0, "")' "$source/test/largelog/extendlog/main.go"
go build -C "$source" -o bin/ ./cmd/custody ./test/largelog/extendlog
PATH=$source/bin:$PATH
cd "$directory"

start_dev() {
  rm -f dev.json
  custody dev --dir . --keys 2 --base-port $base_port &
  dev_pid=$!
  until [ -f dev.json ]; do kill -0 $dev_pid; sleep 0.1; done
}
apply_proposal() {
  custody governance propose --genesis genesis.json --out proposal "$@"
  for N in 1 2 3 4 5; do
    custody governance approve --genesis genesis.json --operator-key party-$N/operator.key --out proposal.$N proposal >/dev/null
  done
  custody governance submit --genesis genesis.json proposal proposal.?
  rm proposal*
}
get_status() { curl --silent "http://127.0.0.1:$((base_port + 11))/status" | jq ".$1"; }
wait_for_epoch() {
  until [ "$(get_status epoch)" = "$1" ]; do sleep 0.1; done
  custody setup update --genesis genesis.json --policy policy.txt
}
sign_row() {
  echo "$1" >>payouts.csv
  custody sign --gateway "http://127.0.0.1:$base_port" --token-file gateway/token --out receipts.jsonl payouts.csv
}
join_party() { # DIRECTORY N PORT SERVER_ROLES
  custody setup descriptor --dir "$1" --keep-from "party-$2" --origin "$(jq -r .origin genesis.json)" --party "$2" \
    --address "127.0.0.1:$3" --public-url "http://127.0.0.1:$(($3 + 1))"
  custody setup join --dir "$1" --roles "$4" --genesis genesis.json --fingerprint "$fingerprint"
  for role in ${4//,/ }; do custody "$role" --config "$1/$role.toml" 2>>"logs/$1-$role.log" & done
}
prepare_signers() { # PREFIX N...
  for N in "${@:2}"; do
    custody setup secrets --dir "$1-$N" --roles signer
    join_party "$1-$N" "$N" $((base_port + 10 * N)) signer
  done
}
{
  start_dev
  fingerprint=$(custody setup confirm --genesis genesis.json --descriptor <(
    custody setup descriptor --dir party-1 --origin "$(jq -r .origin genesis.json)" --party 1 \
      --address 127.0.0.1:$((base_port + 10)) --public-url http://127.0.0.1:$((base_port + 11)) >&2
    cat party-1/descriptor.json
  ))
  echo request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank >payouts.csv
  sign_row 'first,key-0,12.5,EUR,José Núñez,Week 1,DE89370400440532013000,BANKDEFF'
  cp policy.txt first-policy.txt
  kill $dev_pid
  wait $dev_pid
  extendlog -dir . -keys 2 -empty-blocks "$empty_block_count"
  start_dev

  apply_proposal set-limits --currency EUR --max-daily-total 100 key-1
  sign_row 'limited,key-1,60,EUR,"Harbor & Sons, Inc.",,,'
  custody cancel --gateway "http://127.0.0.1:$base_port" --token-file gateway/token --key key-0 cancelled >cancellation.json
  apply_proposal change-members party-1/descriptor.json
  wait_for_epoch 1
  prepare_signers retired 1 2 3 4 5 6 7
  apply_proposal change-members retired-?/descriptor.json
  wait_for_epoch 2
  sign_row 'refreshed,key-0,480,JPY,Example KK,,,'
  prepare_signers signer 1 2 3 4 5 6
  custody setup secrets --dir successor
  join_party successor 7 $((base_port + 90)) replica,signer
  apply_proposal change-members signer-?/descriptor.json successor/descriptor.json
  wait_for_epoch 3
  until custody status --genesis genesis.json | grep -E '^party-7 +ready +rejoined'; do sleep 0.1; done
  for N in 1 2 3 4; do custody store archive --config party-$N/replica.toml --before "$(date -d tomorrow +%F)" --to "archive-$N"; done

  # A snapshot is due at each multiple of 4,096 blocks.
  snapshot_height=$((($(get_status height) / 4096 + 1) * 4096))
  custody bench --dir . --rate 100 --message-size 16 --duration 10m &
  until (($(get_status height) > snapshot_height + 20)); do sleep 0.1; done
  sign_row 'last,key-0,1,USD,Example Inc.,,,'
  custody monitor --policy first-policy.txt --state monitor --once --key key-1
  custody audit --policy first-policy.txt --state audit
  # The retired signers of the first epoch have exited, and are not listed.
  { jobs -pr && jq '.gateway.pid, (.parties[].processes[] | select(.role == "replica").pid)' dev.json; } >logs/pids
  xargs kill -KILL <logs/pids
  wait
} >&2
tar --create --hard-dereference --exclude logs --exclude dev.json --exclude 'retired-?' --exclude ./party-7 --exclude 'archive-?' --owner 0 --group 0 . | zstd -19 --long
