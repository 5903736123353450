# The time of every command and route

Each command and route ran on a small and a large input that no earlier measurement had used, and a script checked each exit code and the expected answer. No answer was wrong.
`custody dev` and the client shared four cores of a busy host with AVX-512, on loopback and tmpfs. The commands are single runs, and the routes the median of three to five, so only large differences count.
The large log had 1,500 proposals, 300,000 to 490,000 derived keys and 0.7 to 1.2 million payouts. Files have private payouts with random UUIDs and IBANs, on unevenly used keys.

## The gaps, worst first

| Gap | Before | After | Cause |
|---|--:|--:|---|
| `store check`, 300,000 requests | 43 s | 1.9 and 2.5 s | The workers evicted each other's block from a cache of one, so each entry decoded a whole envelope. Each reader now keeps its own. With 1.15 million requests it had taken 117 s. |
| `reconcile --key` for one payout | 7.3 s | 0.03 s | It scanned all keys' entries. See [`--follow-chains`](readers-without-history.md#reconcile). |
| `propose`, `inspect`, a dry run, a monitor's first pass | 1.3–3.0 s | 0.05–0.15 s | They [replayed the proposals](readers-without-history.md). |
| 1,500 lookups in TypeScript or Python, with 30 ms between the parties | 15 s | 2.4 and 2.8 s | Lookups and cancellations have no batch route, and a client made 16 calls at a time. It now makes 128 of those. A higher limit for all methods made signing four times slower, because the batches shrank. |
| `keys list` for a namespace | 15 µs a key | 4 µs a key | Three copies of 70 bytes of JSON filled the parties' bandwidth. Long JSON is now compressed. |
| a batch of 15,000 scattered retries | 2.2 s, against 0.66 s for new payouts | not changed | See [their CPU time](lookup-cpu-time.md). |
| a monitor's first pass for 2,000 keys with 600,000 of 1.1 million entries | 19 s | not changed | Each entry of a sparse chain needs about ten hashes, and a scan would take 6 s. Only a namespace chooses between the two, because single keys each have their own position. |
| one call just after a batch that has saturated the cluster | 85 ms, against 10 ms | not changed | It was not examined. The parties' gap between envelopes is the likely cause. |

## Commands

The times are those before the fixes of `store check`, `reconcile` and `keys list`.

| Command | Small | Seconds | Large | Seconds |
|---|---|--:|---|--:|
| `sign` | 1 row | 0.17 | 100,000 rows; the same again | 5.8; 6.3 |
| `sign --dry-run --policy` | 1 row | 0.11 | 100,000 rows | 0.65 |
| `sign --request-approval` | 1 row | 0.04 | 50,000 rows | 1.3 |
| `approve-payouts` | 1 row | 0.03 | 50,000 rows | 0.33 |
| `sign --approval` | 1 row | 0.16 | 50,000 rows | 3.2 |
| `approver`, until it is ready | 1 account | 0.04 | a million accounts | 2.2 |
| `verify`; with `--payouts` | 1 receipt | 0.03 | 100,000 receipts | 0.64; 0.80 |
| `cancel` | | 0.05 | `--expected` with 100,000 rows | 0.46 |
| `lookup` | | | logged; absent | 0.03; 0.02 |
| `keys create` | 1 key | 0.06 | 100,000 new; existing | 1.8; 1.1 |
| `keys list` | 2,000 keys | 0.09 | a namespace of 400,000 | 5.9 |
| `keys export` | an independent key | 0.03 | a derived key | 0.03 |
| `bank init`; `bank return` | | 0.02; 0.03 | | |
| `bank accept` | 1 receipt | 0.04 | 100,000 receipts | 1.3 |
| `bank export` | 1 payout | 0.03 | 100,000 payouts | 0.93 |
| `reconcile` | a day without entries | 0.40 | 100,000 receipts in 1.1 million entries; with `--expected` | 6.4; 6.9 |
| `audit` | 300,000 entries | 0.94 | a million entries | 5.0 |
| `audit --state`, again; `--from-checkpoint` | | | 400,000 keys and no new entry | 0.95; 1.6 |
| `monitor --once` | no key | 0.03 | one key with about 100,000 entries | 2.2 |
| `monitor --once --key 'merchant-*'` | no payout | 0.20 | 100,000 payouts; with `--receipts` and `--expected` | 5.3; 7.8 |
| `governance propose`; `inspect` | 1 key | 0.05; 0.05 | 50,000 derived keys | 0.34; 0.38 |
| `governance approve`; `submit` | 1 key | 0.02; 0.17 | 50,000 derived keys | 0.03; 0.27 |
| `governance list` | 2 proposals | 0.04 | 50,000 frozen keys | 0.14 |
| `status` | | 0.03 | the large log | 0.04 |
| `setup check`; `setup approver` | | | the large log | 0.04; 0.02 |
| `store check` | 300,000 requests | 43 | 1.15 million | 117 |
| `demo`; `dev --derived-keys 300000` | | 2.3 | | 6.1 |

`evidence`, `recover`, the other `store` commands and the other steps of `setup` were not timed.

## Routes

| Route | Small | ms | Large | ms |
|---|---|--:|---|--:|
| `/v1/sign` | 200 bytes | 11 | 16 KiB | 11 |
| `/v1/sign-batch` | 1 | 9 | 15,000 new; their retries; 2,500 of 16 KiB | 618; 509; 1,921 |
| `/v1/payouts` | 1, just after a batch | 87 | 15,000 new; 15,000 scattered retries | 659; 2,156 |
| `/v1/payouts/prepare` | 1 | 0.3 | 15,000 | 177 |
| `/v1/keys` | 1 | 9 | 15,000 | 273 |
| `/v1/receipts/` | an old ID; an absent one | 8; 10 | 16 KiB | 10 |
| `/v1/cancel`; `/v1/allowances/` | | 10; 10 | | |
| `/v1/policy`; `/v1/cluster`; `/readyz`; `/metrics` | | 0.3; 0.2; 0.2; 2 | | |
| the approver's `/v1/approve` | 1 | 0.5 | 1,000 | 8 |

On the large log, the public routes with a short answer took 0.1 to 2.4 ms. The others took what their bytes need at 20 Mbit/s, such as 9 ms for a bundle, 58 ms for 300 scattered entries and 91 to 134 ms for a page of a chain.
The exception is `/chain-starts/`, which reads 16,000 entries in 125 ms.

## TypeScript and Python

Both verified every answer, and their CPU time was the limit for payouts and keys. These times are with 16 calls at a time.

| Method | TypeScript, 1 call | Many | Python, 1 call | Many |
|---|--:|--:|--:|--:|
| sign 20,000 payouts | 77 ms | 10.0 s | 38 ms | 6.8 s |
| create 20,000 keys | 20 ms | 3.5 s | 8 ms | 1.8 s |
| get 5,000 receipts | 16 ms | 9.9 s | 8 ms | 9.5 s |
| cancel 5,000 IDs | 22 ms | 8.6 s | 6 ms | 12.1 s |
