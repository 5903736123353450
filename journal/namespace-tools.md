# Namespaces in the clients and tools

Every client assumed that it could hold all keys: the SDK cached each one, a bank listed each one, and a monitor kept a position in each one's chain. A [namespace](derived-keys.md) has millions.
[Performance](../docs/performance.md#a-large-namespace) has the resulting times.

## The SDK

The plan was a bounded cache of derived keys. It was dropped for no cache at all: the SDK learns a root from three parties, and derives the distinct keys of each envelope in one batch, at 1.5 µs a key.
The signers' cache would save about 1 µs of that on uneven traffic, for 8 MiB in each of hundreds of clients. So the SDK's memory is bounded by governance, as before.

The SDK derives a key whether or not it exists, and leaves `unknown_key` to the ordered outcome. That is why a key signs at once through another gateway: there is no list to be out of date.

A client asks for IDs, and cannot tell which prefixes the answers may name. A tally by prefix would have let one party fill it, so each party's unconfirmed roots have their own bound.

The creation of keys is a call like a lookup: one ordered envelope, and then the entries from one party with a multiproof. It needed no new admission class. Two cases did need code. A party without the new rules
does not accept such an envelope, so the SDK refuses the call itself once five parties name older rules. And a namespace has no root for about a second after its approval, which the SDK waits out within the call.

## What binds a key to a namespace for a bank

| Option | Result |
|---|---|
| The prefix alone | `m*`, or a guess at a prefix, would silently cover the namespace of another platform, and independent keys that are created later. |
| Derive each receipt's key from the root | It repeats for each payout what the receipt's entry already proves. |
| **One proof of the root entry, kept in the journal** | A namespace overlaps nothing, so that proof binds every ID with the prefix for ever. |

The log cannot prove that a namespace is absent, so a failed proof decides nothing instead of rejecting. The first version fetched the proof in each run. That would have taken away `--allow-without-quorum` for all derived keys, so the journal now keeps it.

The first idea was that a key has the union of its own lines and its namespace's. But then no merchant could move to another bank, because the namespace's open period would continue past the key's end. So a key's own periods replace those of its namespace.
Accounts stay a union, since no second bank depends on them. Two lists are compared over the names of both, because every other key behaves like its namespace in each. Voids go by submitter, and the search for replacements by the keys of the run, so neither changed.

## Following a namespace

| Option | Cost of a pass |
|---|---|
| A position for each key, and `/heads` for all | 100,000 requests to each party at ten million keys. Not built. |
| The parties filter the log by prefix | Each party reads every entry for each monitor, and no cache helps. Not built. |
| Scan the tiles | It needs no trust and no state, but grows with the entries of all other keys: 7 s for a log of 1.2 million entries, and 49 s for one of ten million. |
| List the keys, and walk their chains down to one common size | It grows only with the namespace: 0.06 to 0.08 s for 100 keys in both logs. |

Neither of the last two suffices, so each pass tries the chains within the budget that a scan would cost, and otherwise scans. Both end at the same size, so the saved state is one number. A pass that gives up has cost at most twice the scan.
The weights of that budget are estimates from the sizes of the responses, and were not tuned.

A list of keys must be asked for at a size. Three parties that lag would otherwise agree on a list without a thief's new key, and the monitor would pass over its payouts.

## Listing and checking keys

The first listing asked all seven parties for each page, and took 28 s for a million keys, which is one party's bandwidth for tiles. Asking three, and all only if those differ, takes 14.2 to 14.6 s. The first figure is one run on three cores, and the second is from 32.
The pages omit the public keys, which the reader derives.

`custody sign --dry-run --policy` first looked up each derived key at its row, one round trip each. It now asks for the heads of a hundred keys in each request, after the last row. The price is that its error names the key and not the line.

## What remains

- A refresh took 10.1 s in the one run with ten million keys, against 8.2 to 8.6 s with a million or none. The host was busy during that run, and the cause was not examined.
- A namespace of more than 100,000 keys is always scanned, even if it has a small part of the traffic. At the default bandwidth a scan read about 200,000 entries a second, and all monitors that scan share that, unless a cache serves the tiles.
