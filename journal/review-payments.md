# Review of the payment path

A model that had written none of the code made this check, on commit 309d35a. No person has repeated it. The question was whether a
backend and a bank that follow the manual can pay twice, pay something that was not logged for its key, or exceed a limit. It used
three `custody dev` clusters on one overloaded machine, so it measured no latency. It found no such way, and seven smaller defects.

## A backend and a bank through outages

A scripted backend sent about 16 payouts a second at 30 ms RTT, with call timeouts from 2 ms to 15 s. After an unknown outcome it
looked the ID up every 2 s, cancelled it, and reissued the payout only after a cancellation. `custody bench` added 300 requests a
second for the first 45 s. Three replicas were paused for 25 s, then three signers were killed, then all replicas and the gateway.

| Result | Count |
|---|---|
| payouts, each signed under exactly one ID | 1,121 |
| receipts, which both verifiers reduced to 1,121 payouts | 1,694 |
| cancellations, none with a receipt for its ID | 456 |
| cancel calls that returned the receipt | 573 |
| cancelled IDs sent again, all refused | 92 |
| `not_found` answers | 1,478 |
| of those, followed by a receipt | 12 |

Each of the 12 lookups started within 20 ms of its request, which was still in flight. The manual states that case. `reconcile`
gave the backend's totals, `audit` passed, and `verify --bank` with another bank's name printed no payout.

## Other cases that held

| Area | Tried on a cluster, or with the binary |
|---|---|
| Binding | another key or request ID, a negative or repeated amount, escapes, UTF-16, a wrong IBAN; 13 IDs such as `..` and `a//b`; both verifiers printed the same payouts |
| Files | 21 damaged or unusual files, an empty one, 1.2 MB of empty lines, control totals, a changed ID, a proxy's 413 |
| SIGINT in `sign` | 16,000 signed and 4,000 unsent, equal to the log; the rerun signed the 4,000 |
| Health | three dead signers, three replicas built with a clock 8 s ahead, a replica that runs twice, a revoked submitter |
| Servers and tools | 4,200 idle readers with 4,096 descriptors, SIGHUP, a stalled upload, an unknown route, `Retry-After: 10`, `setup restore`, `monitor` with two keys and with a full output device |
| Limits | 40 concurrent payouts, of which exactly the 12 that fit were signed; retries, opaque messages, other currencies, a restart of all replicas, a stale proposal, `store check` |
| Emergencies | freeze, withdrawal, prefix, self-revocation with a paused replica, cancellation for the revoked submitter |

Padded checkpoints, nonce entropy, the replicas' key capacity, the replay of old blocks, the alerts and the status page were checked
only by running their tests. A 3-to-4 partition, FAT media and a gateway with a wrong clock were not tried.

## Defects, all fixed

1. `sign` left a valid IBAN unsigned, with exit code 0, in a column named `Konto` or `Destination`. It did the same with the columns
   `Executing Bank BIC` and `Pay by (UTC)`. It now refuses them. A UUID can pass the IBAN check, so it is exempt.
2. `reconcile` with a mistyped `--key` or `--submitter` selected nothing and exited 0.
3. `reconcile --day` was an hour off where daylight saving time skips midnight. In Cairo an hour counted in two days, and in Santiago
   in none. This was found in the source. It now compares dates.
4. `set-limits --max-amount 0`, the documented way to stop a currency, needed five approvals if the key had a daily total. The bounds
   were compared one by one; now the permitted payouts are.
5. `--max-amount ''`, as from an unset shell variable, meant no bound.
6. `propose --policy` said that a proposal above the key capacity would take effect.
7. The manual allowed a reissue after any cancellation. A repeated or mistyped cancellation succeeds too, so two workers could each
   reissue. It now says to replace the stored ID in one conditional transaction.

## Left as it is

A key without limits gets a EUR limit of 0. A USD limit that was proposed before then still takes effect, with five approvals.
Rejecting it would also reject the second of two currencies that operators prepare together. To stop a key, freeze it.
