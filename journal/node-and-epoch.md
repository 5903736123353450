# A replica's two lifetimes

## Problem

One struct held all parts of a replica, and an epoch switch built a second one from pieces of the first. State moved by five routes: fields of the previous
struct, the previous ordering host, a duplicated socket, an atomic proxy for the store's peers and a second metrics registry. The package had 954 lines and no test.
Users saw it too. The public and admin listeners closed at each switch, a replica that took a snapshot or stood by had no `/status`, and `custody status` said
"cannot sign" during a switch that lost no request.

## Decision

`node` lives as long as the process, and `epoch` only runs. Stopping every component at a switch stays, because no component then handles a change of membership.

| Question | Chosen | Rejected |
|---|---|---|
| Metrics of an epoch's components | They register through a scope that is unregistered with the epoch, so their counters restart. | Passing prebuilt counters to each component keeps the counts, but changes five packages, and Prometheus handles resets anyway. |
| The mutual TLS listener | One socket, which each epoch duplicates. Connections queue between epochs. | One accept loop that blocks handshakes until the next epoch exists needs a timeout of its own, and the handshake names the epoch. |
| Health during a switch | A peer's last heartbeat counts until it times out, even if its connection has ended, and a party repeats its previous state for up to 3 s. | A "switching" cause would have to be handled by every reader of the diagnosis. |

The first half of the last choice deleted code. Its cost is that a killed party looks healthy for up to 1.5 s, as a paused one already did. In seven replacements of a seat
under load, none of 958 polls said "cannot sign".

Keeping the heartbeats across epochs nearly introduced a bug: two faulty parties of one epoch and one of the next could together have reported a false tree for one
height, and stopped an honest replica for good. The reports are now cleared at each switch.

My first version refused all lanes but two while any store was restored. Signers then logged "bad certificate" at every start. Now only a store that must fetch or index its entries does that.

## The joiner

A successor used to fetch the log after the switch, and counted as faulty for hours on a long log.

| Option | Why not |
|---|---|
| A replicated rule: the switch waits for a message from each new replica key | A planned rotation of a replica key keeps its data directory, and starts the new process only after the switch. |
| The joiner follows finalized blocks, as a replica without a vote | It needs a second mode in the ordering host, for a gain of a few seconds. |
| **The joiner installs snapshots, and forwards its signer's connections only once it is near** (chosen) | |

A refresh already needs all seven acknowledgements, so the chosen form adds no rule. "Near" means that five parties offer no snapshot that is far ahead. Three would be
enough to include an honest party, but that one could itself be behind. The costs are that the joiner still replays up to about a million entries after the switch, and that an
urgent refresh which also replaces a seat now waits for the download. With the forwarding enabled from the start, the test's epoch begins while its joiner has no log.
