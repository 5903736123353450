# Model review of the joiner and of old envelopes, as built

A model that wrote none of it compared [the manual](../docs/design/storage.md#joiners) with the code, and then ran real processes. The [earlier review](review-ten-year-log.md) covered only the design, from which
[the resolver](resolution.md) and [the joiner](joiner.md) depart. It found no schedule that logs an ID twice, or that gives a wrong refusal or absence, with at most two faulty parties.

## Bugs

- [A joiner could wait for ever in its replay](bugs/joiner-replay-waits-for-ever.md). The design had not said how a joiner replays without a record.
- [`store check` called a joiner's store corrupt](bugs/joiner-store-called-corrupt.md).

## The departures

| Departure | Why it holds |
|---|---|
| Provisional acknowledgements | A vote needs the party's own final one. The first honest final one follows seven acknowledgements or the wait, because three final ones include an honest one. A faulty leader's proposal counts only as its own. After a restart a party is provisional again; its peers ignore that, and repeat theirs. |
| One live index | A probe holds a range of the log, and `searchRest` refuses to begin below the live index. The switch and `AppendEntries` share a mutex. An answer that arrives after the switch is dropped, or is marked as second-hand and never passed on. |
| No `ids-spellings/` | The other spellings are skipped only if no run or memtable has a pair below the activation. A joiner's own range lies above it, and its peers search every key that the question's digest covers. |
| `unindexed_size` | It decides no match and no vote, only the diagnosis of health. A liar's claim to be a joiner leaves each honest joiner its three honest answers. |
| The SDK's split | A part reports only a receipt, a conflict or a cancellation by itself, and each of those rests on an entry. Any other refusal waits for the first envelope. |

## Real processes

The log had 300,000 entries, or 700,000 for the change of members. A proxy or a slow link held back the backfill. The load was 300 payouts a second under derived keys, with retries and conflicts, and 20 retries or conflicts
a second of random old IDs. The machine was shared, so no latency is reported. Only the second snapshot became a permanent test.

| Schedule | Result |
|---|---|
| Two parties are killed once the joiner has rejoined. | 3,000 requests had no miss and no wrong answer. |
| That joiner is killed every 0 to 3 s, for 20 s. | The same for 6,000. |
| Two parties are down, and the joiner and a party that has lost its index restart without records. | Old retries, conflicts and cancellations were right. |
| Three parties are wiped in turn, and then killed at random during their backfills. | 9,000 requests had no miss and no wrong answer. The backfills took only seconds, so three joiners overlapped briefly at most. |
| All seven lose their indexes and records. | They signed again, and `custody audit` and `store check` passed. |
| A joiner returns after the peers have deleted its blocks. | It hung. It now replays them and takes a second snapshot. |
| A joiner stays one across a change of members whose new member is a joiner too. Then two others are killed. | Old retries got their first indexes, also after a restart without records and held chunks. |
| A needed joiner gets an upper-case UUID from before version 5, a `replaces`, old and new derived keys, and approved payouts. | Each retry got its first entry. The cancellation of the lower-case spelling got a conflict. The approvers' daily total from before the snapshot held. |
| Public reads at a joiner | A lookup or an absence of an old or unused ID got 503. Keys and tiles were served. |
| An envelope with an old retry and a frozen key is split while no archive answers. | The frozen request got `unavailable`. When the key was thawed and the archives returned during the call, it got a receipt. It was never refused. |
| The gateway of `9c60989` gets 100 payouts and 2 old retries a second while no archive answers. | 38 of 1,500 fresh payouts got `unavailable`, as the manual warns. The current gateway missed none. |

One early run hung because the test's proxy had been built with another protobuf than the replicas, and dropped the question. The real hang was then reproduced with one version throughout.

## Left alone

- **A joiner signs no absence.** So `custody lookup` cannot answer `absent` beside a joiner and two parties that are down. The manual now says so. Asking the peers would let any public reader spend the joiner's transfer budget.
- **Scattered retries** [stayed open](bugs/joiner-scattered-retries.md) in this review, and might not have ended after a day.
- While no archive answers, no peer answers a joiner about an old envelope. The joiner cannot tell that it is old, and charges it to the submitter's ordinary quota. Once that is full, it gets that submitter's fresh envelopes only from its peers, and later. This was not run.
- The backfill's check for a repeated ID compares index keys, so it misses a repeated upper-case UUID from before version 5. An offline command that completes a joiner's index skips the check. Both matter only with three faulty parties.
- A change of members may replace two seats while two other parties are joiners, which leaves four. Only the gate for planned work prevents that.
