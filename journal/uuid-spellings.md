# Spellings of a UUID

**Problem.** Request IDs were compared byte for byte. A backend prints a UUID in lower case, SQL Server in upper case, a registry export in braces, and Python's `hex` without hyphens.
So a payout that was retried from another system was [signed and paid twice](bugs/uuid-spellings-paid-twice.md), and its cancellation in the other spelling permitted a reissue.

## The rule

From block version 5 on, the spellings of a UUID are one ID. `receipt.AppendCanonicalRequestID` is the only definition in the product, and the history checker has its own.

| Question | Decision | Why |
|---|---|---|
| What answers a second spelling? | A conflict that names the logged one, never the entry. | A payout message names its own ID, and every verifier compares bytes. An earlier SDK also understands the code. |
| And if the logged one is a cancellation? | A conflict too. | `cancelled` permits a reissue, and would have no proof for these bytes. |
| What if version 4 logged a cancellation and a request of one UUID? | The request wins, for every spelling. | Repeating the old cancellation would again permit the reissue of a signed payout. |
| What if it logged two requests? | Each answers its own retry. | A logged request never loses its receipt. |
| Who learns the logged spelling? | Whoever passes the grant check. | The ID is public anyway. |
| Other IDs, or `urn:uuid:`? | Bytes. | `po-a` and `PO-A` can be two payouts, and base64 IDs often are. |

A submitter's prefix still applies to the bytes that it sends. So a submitter with the prefix `{` could take another's UUID, if it knew that UUID in advance. The owner then gets a conflict, which pays nothing.

## The index

An entry of version 5 is indexed under its canonical form, and an earlier one keeps its bytes. Whether a search finds an old entry decides what is logged, so every party must index alike, however it built its index.

| Option | Result |
|---|---|
| Index the whole log again. | It would find every old spelling, but each party would read all entries at the activation. Not built. |
| Use canonical keys for all entries whenever an index is built after the activation, and filter the matches in `state`. | Our first idea, since the store would need only a flag. But a repair rebuilds one partition of the fingerprints. An old entry whose key moved to another partition would vanish from the index. |
| Take the start from the state's part of the snapshot. | The offline commands open a store without a state machine. |
| Let the store notice the rules entry, and record its index in each later snapshot. | Chosen. Earlier snapshots keep their bytes. The confirmation of a candidate uses the same key, so a collision of fingerprints cannot reveal an old entry at one party only. |

A probe starts before its block is known, so it always searches for both forms. Which of its matches count is decided when the block is applied.

**Old entries in another spelling.** The two forms miss an entry of version 4 in upper case if the new request is in lower case. We built a search for all eight spellings with one letter case.
For signing requests it halved the chain benchmark on two cores, from 481, 452 and 389 to 258, 264 and 192 thousand requests/s, for ever and for every user of UUIDs. That version allocates each spelling, so a tuned one would cost less.
So only cancellations and lookups use it. They are rare, and a false cancellation is the one error that no ledger can catch, because the reissue has an unrelated ID.
The parties can therefore still sign a second spelling of such an old entry, and the ledger then rejects it.
An old cancellation is left out of that search, because it [stops no request in another spelling](bugs/uuid-earlier-cancellation.md).

## The ledger

The ledger treats the spellings as members of one family, whenever they were logged. Its existing rules for payments, returns and refusals then apply.

Canonical keys for everything would have been shorter. But an earlier ledger may have paid two spellings, and the return of one must not permit a replacement while the other stands.
So payments and returns keep their bytes, and a new key of the index leads from the canonical form to a line with another spelling. Only such lines cost an entry. The index has version 3 and is rebuilt once, and the journal is unchanged.
Of several paid spellings in mixed case, the index knows only the last.

We also considered adding UUIDs to the comparison of imported IDs that ignores letter case and leading zeros. Inserting hyphens would have broken its match of a 32-digit number with the same number without its zeros.

The monitor and `reconcile` still compare bytes. Taking another spelling for the expected payout would hide exactly the second entry that they should report.

## Cost

`BenchmarkChain/2048` with `-spelling` and 100 keys ran on 8 cores of a busy machine, alternately before and after the change. The figures are thousands of requests/s.

| IDs | Before | First version | Before | Final version |
|---|---|---|---|---|
| no UUID | 817, 1,090, 1,063 | 1,104, 1,060, 981 | 1,046, 840, 1,068 | 943, 889, 977 |
| canonical | 881, 864, 930 | 819, 981, 852 | 916, 793, 836 | 855, 808, 766 |
| upper case | 859, 879, 918 | 760, 819, 853 | 852, 879, 731 | 770, 827, 760 |
| no hyphens | 841, 957, 1,041 | 739, 908, 806 | 876, 1,011, 856 | 808, 932, 889 |
| upper case in braces, no hyphens | 845, 992, 922 | 895, 755, 840 | 865, 951, 931 | 777, 911, 906 |

By the means, the first version cost 4% for canonical UUIDs and 10 to 14% for the others. The final one costs 4 to 6% in every row, also without UUIDs, while equal runs differ by up to 25%. So a small cost is likely, but these runs do not resolve it.
A profile of the first version with upper case showed 0.23 µs a request for the second key's filters and 0.15 µs for parsing the ID three times. The final version has two changes, which we did not measure apart in this benchmark:

- The usual UUID is recognized by the case bit of its bytes, in 15 ns instead of 50. The others are parsed in 30 to 45 ns instead of 35 to 60.
- While a block is applied, the search skips the keys that only an old entry can have.

`custody bank accept` of 70,000 payouts with UUIDs in braces took 1.86, 1.56 and 1.86 s on two cores, and 1.85, 1.36 and 1.50 s before. It makes four more lookups for each, and now checks each account.

## Tests

Each of 17 mutations of the rules in `state`, `storage`, `bank` and the audit fails a test. We also ran `9c60989` with 40,000 UUIDs, half in upper case, upgraded it, and signed 70,000 in braces.
One party then rebuilt its index, and another replayed the blocks and later installed a snapshot. Both stayed with the others' tree through 1,000 conflicts and hundreds of the old entries that a signing request misses.
