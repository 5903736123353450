# Model review of the design for ten years

A model that had not written [the design](ten-year-log.md) reviewed it on paper, against the code of `state` and `storage` that exists. It is the second such review, and no person has made one.
Nothing here was run, because the reviewed parts are not built. The figures are calculated from those of the design.
The first version of this review took a chunk for 256 entries instead of 16. The design's author noticed that, and schedules 5 and 6 have the corrected figures.

The four steps of the safety argument hold. But the argument speaks of one S, one index and one definition of the lookup keys, and each of the three can change between an envelope's arrival and its `Apply`.

## Schedules that log an ID twice

| | Schedule | Rule that closes it |
|--:|---|---|
| 1 | **A peer answers from an incomplete probe.** The design lets it use "the probe that it has made anyway". Today's probe searches only the runs, up to `Probe.end`, and leaves the rest to `ResolveProbe`. A recent snapshot has S above that end at every peer. So all honest peers omit the same entries, and three answers agree. The peer may also have been a joiner when it made the probe. | A probe and a resolution record each state the size up to which the party's own index was searched. An answer needs that size to be at least S. Otherwise the peer searches the rest first. |
| 2 | **A further snapshot raises S.** An envelope's tally is decided for the earlier S, and the new `ids-recent/` starts at the later one. Nobody has searched the entries between them. The design ignores only *answers* for another S. | A decided tally belongs to its S. A new S makes every envelope unresolved. |
| 3 | **The switch of the indexes.** A probe holds fingerprints and an end, and the two indexes have different fingerprint keys. Envelope A is probed in `ids-recent/`, envelope B logs the same ID, and the writer switches. A's `ResolveProbe` then searches `ids/` with the wrong fingerprints. Likewise, a probe from before E reached S has not searched `ids/`, and the party has stopped asking. | A probe names the indexes that it has searched. `ResolveProbe` repeats it if those have changed. The party drops a tally only when the envelope has been probed in `ids/`. |
| 4 | **The lookup keys depend on the program.** `replaces` is a lookup key only if `CheckMessage` accepts the message, and that function has just changed, for accounts that are UUIDs. A later message type will change it again. An envelope that is answered before an activation and applied after it, or a record from before an upgrade, then has no answer for a key, which reads as "no match". | An answer and a resolution record have the digest of their sorted lookup keys. One with another digest than the party computes is unknown. A program computes the keys of the active rules, and again at an activation. |

## The rules for UUIDs

- **An answer must list all matches, before `selectMatches`.** The store returns at most one match for each ID. It prefers a request to a cancellation and the own spelling to another, and drops an earlier cancellation that was found under another
  spelling. The joiner must apply that selection once, to both parts together, and needs the index of the activation for it. Selecting in each part gives another result: a request below S in another spelling must win against a cancellation above S.
- **There are up to 9 lookup keys for one position,** for a lookup or cancellation of a UUID in mixed case, and 8 for any other UUID. A replacement has up to 4. So "a fresh ID costs at most two disk reads" holds only for one key, and an upper-case UUID costs 2.1.
  All but the canonical key can match only entries below the activation. Skip them in every run that begins above it, and altogether if no request precedes it, as in a new cluster. A base has such entries for ever, so an upgraded cluster needs a separate run with a filter for them, or a weaker promise.
- **The limits of `MatchQuery` assume one key for each position.** An envelope of 2,048 cancellations has up to 18,432 keys. Its probe is charged 72 MiB, and a query for 256 of them 18 GiB. Its answer can have as many indexes, on the lane of the votes. Limit a query by its keys.

## Schedules that stall fresh payouts

| | Schedule | Rule that closes it |
|--:|---|---|
| 5 | **A faulty leader ignores rule 4.** Only the leader waits for the slow parties. Three honest parties have resolved an envelope of 2,048 scattered retries, and finalize it with the two faulty ones, which then withhold their cosignatures. Every later receipt waits until the other two have fetched 2,048 chunks of 1.4 kB. That is 2.8 MB, or 0.23 s at 100 Mbit/s, for each such envelope, and a block can have many. The IDs are public, so any submitter can name them. | Voters enforce the wait too. A block has a limit of old chunks, and the waits of several envelopes add up, because they share one link. |
| 6 | **Retries add no entries, so no snapshot is due** for 4,096 blocks, and no held chunk of those blocks may be evicted. One such envelope in 2 s, beside the heartbeats, pins about 3.8 GB in 45 minutes, against a limit of 1 GiB. The replay grows in the same way. | A snapshot is due by the number of applied positions, not of entries. |
| 7 | **A rebuilt party searches its index before it has the tags.** Each false hit, 156,000 a day, then makes a fresh envelope wait for the bucket at that party alone. | E counts only entries whose tags, or chunks, and branches are local. |

A joiner also lacks the young chunks and the branches below S. So it holds every fetched chunk with its branches, whatever its age, although the design says that branches are always local.

## Schedules that lose data

| | Schedule | Rule that closes it |
|--:|---|---|
| 8 | **The archive is not the one that the catalog describes.** An operator changes `url`, or the directory's file system is not mounted. The party stays `complete` with an empty archive, or uploads to its own disk, and deletes what it has verified in the last day. | An explicit command writes a random archive ID, with the cluster and the party, to the archive and the store. Without that object the party deletes nothing and is not complete. |
| 9 | **Two parties share a prefix.** The second finds each object, verifies it and deletes its own copy. Seven archives can so become one. | The same object names one party. |
| 10 | **A directory is read back from the page cache.** | `PutObject` syncs the file and its directory, and the read-back drops the cache. |
| 11 | **A rebuilt party is complete on the word of its catalog,** although the bucket has lost objects. A departing party then deletes the last copy. | It is complete only after the inventory has listed the bucket. |

## Undecided

- **A refusal after the split.** The first envelope stays valid for up to 30 s. If the second is refused, say for a limit, the first can still log the request. The manual permits no reissue after a refusal, but the SDK should
  return `unavailable` for it until the first envelope has an outcome or has expired. The reported positions must include those whose `replaces` is old.
- **The check for equal fingerprints.** With 48 bits and 4 × 10^11 entries, 2.8 × 10^8 pairs are equal by chance, and each merge of a base would read their tags again. Check only the entries that the party logged as a joiner, once.
- **Planned work waits for `complete`,** which takes up to 7.8 days, or twelve times that at 100 Mbit/s. No party could install a security fix in that time. A restart needs only five other parties that count, and at most two joiners.
- **A complete party becomes a joiner** after 42 s of absence at the peak, or 5 s with an unresolved block. Three parties can do so together, and then none of them counts while two others are faulty. For a short gap, they should backfill first.
- **More than 64 submitters** cannot share 64 permits equally. Serve them in turn.
- **Which clock** makes an entry old, and ends `local_retention`? Block time is the same at all parties.
- **An `ids/` whose fingerprint key is not the catalog's** cannot be extended from the copy, and must be discarded.

## What held

Three equal answers across an epoch switch; two liars with silent or late honest peers; joiners that cannot confirm each other; an entry that is logged between the answer and `Apply`; a restart without `progress`;
a forged, old or foreign catalog; the third-highest `old_chunk_count` with two liars; and the two steps of a deletion, for a party that is not a joiner.
