# Readers that do not pay for history

## Problem

After [three parties signed the listing](signed-answers.md), four readers still made six requests for each proposal, and two downloaded the entries of all other keys.
The figures are single runs on four cores of a busy host, over loopback, with the default bandwidth for readers. The log had 1,500 proposals, 300,000 derived keys and 700,000 payouts. The earlier build was the client of the same cluster.

| Command | Requests before | After | Seconds before | After |
|---|--:|--:|--:|--:|
| `governance propose --policy` | 18,106 | 42 | 3.03 | 0.05 |
| `governance inspect --policy` | 9,053 | 21 | 1.50 | 0.05 |
| `sign --dry-run --policy`, one row | 9,103 | 62 | 1.28 | 0.09 |
| a monitor's first pass for one key | 9,066 | 47 | 2.60 | 0.15 |
| a pass for a namespace of 490,000 keys, with 100 of the last 300,000 entries | 2,110 | 570 | 2.24 | 0.61 |
| `audit` | 7,885 | 3,959 | 6.95 | 4.99 |
| `reconcile --key` | 7,886 | 3,960 | 7.18 | 5.25 |
| the same with `--follow-chains`, on a log of 1.4 million entries | | 26 | 7.25 without it | 0.03 |

The first three make the same requests on a log with two proposals.

## The ledger

`propose`, `inspect` and a dry run need the ledger's own checks, for which the listing lacks the revisions and times. So the parties also sign the ledger's parts of a snapshot, compressed. That reuses an encoding that every replica already reads and writes.
The replay checked each approval, but took three parties' word that no proposal was missing. Now three parties vouch for the result. A false result could only mislead a preview, because the parties decide each proposal themselves.

The snapshot has the digest of every applied proposal, which would have kept 32 bytes of history for each. The reader needs one of them, so it names that in its query and the signed answer repeats it.

A second kind of statement under the same signature was a trap. A proxy could have answered a request for the listing with the ledger, which parses as an empty listing. The signed hash now covers the view's name.

## The proposals

A monitor lists each change of its key, and an audit checks each approval, so both must read every proposal once.

| Option | Result |
|---|---|
| The parties select the proposals that concern a key. | Each would replay them for each reader, and the monitor would verify less. Not built. |
| A route that returns whole proposals. | The server would have to know how fragments are read. Not built. |
| **A route for any 300 entries with one proof.** | The reader asks for three entries of each proposal, and fetches what is missing one at a time. The same code so handles long proposals, parties of the fourth version and a slow archive. |

A monitor also fetched the indexes of all proposals from all parties every ten seconds. It now asks only for those after its saved position.

## A large namespace

[The first design](namespace-tools.md#following-a-namespace) listed all keys and then asked for their heads, which cost 20 entries of a scan for each key. Now each party examines 10,000 keys in a request, and returns only the heads of those that were used.
That takes it about 0.3 µs a key, and the reader counts four keys as one entry of a scan. The bound on memory now covers only the used keys and their entries, so no number of keys forces a scan.
A pass still scans if it has more than about 500,000 entries or 20,000 used keys, and an interrupted scan continues after its last bundle.

A party that omits a new key now gets the alert for an omitted entry. Before, only a false head did.

## Scans

A scan downloaded each bundle's tile of leaf hashes, although it hashes the same entries itself. It now compares the bundle's root with the tile of level 1. That halves the requests and saves 32 of about 120 bytes for each entry.
Scans run at the parties' bandwidth for tiles before and after. An audit then missed wrong tiles of level 0, so it [downloads them again](bugs/audit-skips-leaf-tiles.md), and the table's gain for `audit` is gone.

## `reconcile`

A scan proves that no payout is missing, even if every party colludes. Heads rest on three parties, [which sign them](bugs/unsigned-heads-hide-payouts.md), and no chain has the cancellations. So chains are the option `--follow-chains`, and the scan stays the default.
A comparison does not resume after an interruption. Its range is one day or a range of indexes, and 40 million entries would take 200 s at the measured rate.
