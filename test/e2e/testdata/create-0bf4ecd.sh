#!/usr/bin/env bash
# Usage: create-0bf4ecd.sh CUSTODY_BINARY BASE_PORT >0bf4ecd.tar.zst
#
# Archives a dev cluster that was killed under load, with its receipts and the state
# of a monitor and an audit. Its secrets protect nothing. CUSTODY_BINARY is
# that of commit 0bf4ecd.
set -euo pipefail
custody=$(realpath "$1") base_port=$2 directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
{
  "$custody" dev --dir . --keys 2 --base-port "$base_port" &
  dev_pid=$!
  until [ -f dev.json ]; do kill -0 $dev_pid; sleep 0.1; done
  printf '%s\n' request_id,key_id,amount,currency,beneficiary,reference \
    'release-1,key-0,12.5,EUR,José Núñez,Week 1' 'release-2,key-1,480,JPY,"Harbor & Sons, Inc.",' >payouts.csv
  "$custody" sign --gateway "http://127.0.0.1:$base_port" --token-file gateway/token --out receipts.jsonl payouts.csv
  "$custody" monitor --policy policy.txt --state monitor --once
  "$custody" audit --policy policy.txt --state audit
  "$custody" bench --dir . --rate 100 --message-size 16 &
  bench_pid=$!
  until (($(curl --silent "http://127.0.0.1:$((base_port + 11))/checkpoint" | sed -n 2p) > 60)); do sleep 0.01; done
  jq '.gateway.pid, .parties[].processes[].pid' dev.json | xargs kill -KILL $bench_pid $dev_pid
  wait
} >&2
tar --create --exclude logs --exclude dev.json --owner 0 --group 0 . | zstd -19
