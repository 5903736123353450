# Separating the installation of a version from its activation

## The problem

Up to 9c60989 a party proposed and notarized only the block version of its binary. In a cluster that mixed the last two releases, nothing was signed from the third party's upgrade to
the sixth's, and a party that went back failed with `block has version 4, expected 1 to 3`. [Starting new rules in an existing log](block-version-3.md) had rejected a switch by
proposal as one ceremony too many. That judgement left out the outage of seven organizations which it bought.

## When the version changes

| Option | Why not, or why |
|---|---|
| The version rises by itself once all parties announce it, as in etcd. | One party has a veto, nobody chooses the time, and the banks' readers, which the cluster cannot see, would fail without notice. |
| An ordinary proposal, applied in a version 4 block, schedules the change. | 9c60989 votes for a proposal that it cannot parse, and then logs nothing. A new replica would log three entries, so an excluded party would diverge instead of stopping. Voters also run up to 16 blocks ahead of the applied state. |
| The activation starts an epoch, which drains the pipeline. | It needs the same applied proposal, and it restarts every connection for a change that needs none. |
| **The block that carries the proposal has the new version (chosen).** | An old replica cannot parse that block, so it stops before the first different entry. Nothing drains. |

The price is that voters must judge the proposal without the applied state. So everything that could reject it had to go. It is the only operation of its proposal, and has no precondition.
Its expiry is compared with its envelope's, not with the block's time, which makes the result a constant of the envelope. The mempool computes that once, when it accepts or restores
the envelope, and consensus asks one question more.

## May a leader ignore an activation?

The first plan said that a block *may* raise its version. A leader that put the envelope in a version 4 block would spend it, and `submit` would send another. That fails with a stable
leader. An old one proposes every envelope with five acknowledgements, always in a version 4 block, and nobody has a reason to replace it. So the submission would never succeed while an
excluded party leads, and a faulty leader could do the same for ever at no cost.

Now a block has exactly one valid version, and the upgraded voters suspect a leader at once for any other. With an old leader, a real cluster at 200 requests/s had no miss and a longest
stall of 62 ms. The state machine still treats an activation in a block of the old rules as undecided, and `submit` still repeats it.

The strict rule has two costs:

- With three or four old replicas, neither version gets five votes, so signing would stall until the envelope expires. A replica therefore admits the envelope only while five heartbeats state the version.
- An honest leader can propose an envelope on its acknowledgements alone, without knowing what it is. It then loses its term. A version in each acknowledgement would avoid that, but
  it would change the busiest message to save one change of leader for each release.

## The order of the entries

Logging the proposal before the rules entry reads more naturally. But 9c60989 would then fail with `kind 18 is unknown`. With the rules entry first, its bank, audit and `sign` say `the log
starts the rules of block version 5 … upgrade it`. Only its key monitor, which skips rules entries, prints the worse message. The checker pays for that with one field: the
version whose approvals must come next.

## A new cluster

The genesis file could name its first rules, which would spare the operators one proposal. That is a second way to start rules, which every reader would have to check, and it changes
the cluster ID's format. The operator's guide has one more step instead, and `custody status` names the command until it is done.

## What we missed at first

- **An excluded replica is not idle.** We expected it to stop at the last block of the old rules, and it did. But it then asked its peers for the next headers about 26 times a second, at 3.3 to 5.5 MB/s,
  from the five parties that had to carry the load. Its peers now close its store lane when its heartbeat shows that it is too old. Its log had grown by 130 lines a second, and now
  ends after about 110 lines.
- For the same reason a replica of this version exits when it is too old. Our first version only logged an error, and would have behaved like its predecessor.
- The versions first stood in the status page's party cards. The seventh party then no longer fit on a phone's screen, so they have a section of their own.

## The stall

A cluster with 2,000 keys and a round trip of 30 ms signed 2,000 payouts/s for 20 s, and the activation was submitted in second 10. All servers and the load shared 3 cores.
The two sizes alternated, and no run had a miss.

| Entries before | Longest stall of the run, ms | Highest p99 of a second from 10 to 12, ms | The same for seconds 0 to 9, ms |
|--:|---|---|---|
| 2,000 | 129, 131, 122 | 162, 200, 159 | 156, 165, 145 |
| 10 million | 175, 194, 134 | 259, 261, 186 | 183, 210, 165 |

The larger log is 27 to 97 ms slower in those seconds. We did not find out how much of that is the activation, and how much is `submit` itself on the same cores.
[The mixed cluster's test](mixed-versions.md) has the whole upgrade at 12,000/s.

## Simulation

Half of the seeds now have activations, which reach random subsets of the parties. Some Byzantine leaders ignore them, and others raise or lower a block's version. 6,000 schedules and 1,500
liveness schedules passed. The simulation found each of four planted bugs within the first 100 seeds: a version that may be too low, one that may be too high, one that is not inherited, and an ignored activation.
