# The index of the old UUIDs

Version 5 made the spellings of a UUID one request ID, but left the earlier entries indexed under their own bytes. A signing request searched only its own
and the canonical spelling, because a search of all eight had halved a benchmark. So [a cancelled UUID could be signed](bugs/leads-old-uuid-signed-twice.md).

## Options

| Option | Why not |
|---|---|
| Search all eight spellings for each request. | It costs eight searches, and misses mixed case. |
| Build the main index again with canonical keys. | A party must be able to go back until the activation, and the keys decide the verdicts of version 5. |
| Put the old UUIDs into the replicated state. | A snapshot would grow with the old log, and the activation would have to read it. |
| A second index that derives from the log. | This was chosen. It reuses package `idindex`, and is empty for a log without old UUIDs. |

## What was hard

**A probe starts before its block's version is known.** The findings of a probe therefore say whether they include the old UUIDs. An envelope that was resolved
before the activation is resolved again when it is applied, which is the only case in which the writer can wait for the archive or the peers.

**Joiners.** The first plan let a joiner ask about the old UUIDs separately, on the store lane. That lane answers one request at a time, behind the backfill and
under a byte budget, so a joiner would not have counted until it had read the whole old log. Instead its usual question gets another keys digest. A peer answers
either digest, so a question from before the activation still gets three equal answers. The store lane remains for a replica that is no joiner but lacks the index.

**A replay prepares blocks ahead**, and drops the recorded matches that the log does not have yet. The main index finds those later, but not an old UUID. In a cluster
that goes from version 4 to 6, that would have made the replay diverge. Such findings now count as lacking the old UUIDs.

**A start must not need the archive.** An index is tied to the log by a root, and the root of most sizes needs a chunk, which may be archived years later.
The final size of this index is a multiple of 16, whose root needs only branches.

**A lookup with an incomplete index.** It returned any entry in the asked spelling, as a joiner always had. But a request in another spelling outranks a cancellation, so the
party [could sign that a paid UUID was cancelled](bugs/partial-index-names-cancellation.md).

**Readiness.** At first, a replica that was still indexing stated version 5 in its heartbeats, until it heard of the activation. That was wrong. Peers refuse stored data to
a replica that seems too old, and a replica that replays hears no heartbeat. So a joiner that restarted under version 6 got no answers, and never finished its replay.
`TestJoiner` showed that on a busy machine. The heartbeat now has a field of its own, which only the check before an activation reads.

## Cost

`go test ./internal/replica/storage -run '^$' -bench OldUUIDs` has 2.1 million upper-case UUIDs. It ran on four cores of a busy machine.

| | Measured |
|---|---|
| indexing from the page cache, with two workers | 2.6 million entries a second |
| lookup of a new UUID under version 5 | 181 to 187 ns |
| the same under version 6 | 336 to 362 ns |

Only a log with old UUIDs pays for the second search. It runs when an envelope arrives, and not on the goroutine that applies blocks.
The audit does not compare a new entry with the canonical forms of the old UUIDs, because its saved state lacks them.
