# Answers that three or five parties sign

## The result of all proposals

`custody governance list`, `setup check` and `reconcile` replayed every proposal, with six requests for each. They already took three parties' word that none was missing, so their answer was never stronger than that word.

| Option | Result |
|---|---|
| Fetch the proposals in pages, with a multiproof | Far fewer requests, but the bytes and five signature checks for each proposal remain. Not built. |
| **Three parties sign the result** | One request to each. If no three agree, as parties of the released version cannot, the command replays as before. |

With 1,500 proposals on loopback and three cores, alternating with the build of `2a04165`:

| Command | Requests before | After | Seconds before | After |
|---|--:|--:|---|---|
| `governance list` | 9,053 | 21 | 1.38, 1.29, 1.24 | 0.05, 0.04, 0.04 |
| `setup check` for a submitter's key | 9,098 | 66 | 1.19, 1.54, 1.51 | 0.04, 0.04, 0.05 |
| `reconcile --key --submitter` | 9,090 | 59 | 1.51, 1.88, 1.78 | 0.14, 0.13, 0.11 |

Building that result takes time in proportion to keys times submitters, and any reader can ask for it. Under the state's lock it would have delayed blocks. But a proposal replaces the permissions instead of changing them, so the
server takes a pointer under the lock, and encodes each revision once outside it. `reconcile --key` alone needs no state at all: one proof shows that a key exists.

`governance propose --policy`, `inspect`, `sign --dry-run --policy`, an audit from a checkpoint and a monitor's first pass still replay. The first three run the ledger's own checks, and the last two examine each proposal.

## The absence of a request ID

`custody lookup` must never count a party that cannot answer as one that lacks an ID. The lookup's 404 cannot do that: it is unsigned, a proxy gives it too, and it names no size that a program can check.

So a party signs that the tree of a given size lacks the ID. That fact never changes, so the statement needs no challenge. Its freshness comes from the size, which five parties have just proven to be current. A party of the released version
answers the new route with 404, so against such a cluster the command proves `logged`, `cancelled` and `void`, and fails for an absent ID.
