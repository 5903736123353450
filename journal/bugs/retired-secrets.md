# Retired replica keys deceive a follower whose genesis file is outdated

Status: outside the fault model. Rank 1.

**Found by** the models that designed and [reviewed](../review-membership.md) epochs. The design page listed three attacks. Two are closed, and the third is narrowed to a case that no program can close.

| Attack | How it showed | Result |
|---|---|---|
| Three retired keys give a wiped replica a false snapshot. | In a test, the replica requested the snapshot of peers that only offered it. | Fixed. |
| Five forge an epoch. | In a test, the replica saved the forged proof, 100 ms before an honest party's arrived. | Fixed while one honest party answers. Otherwise open. |
| With a current file, five and a faulty member stop a lagging replica. | Not reproduced. | The page was outdated: blocks of an ended epoch are proven by their hash chain from the switch, which `TestRetiredKeysProveNothing` checks. |

**Cause.** Three equal offers include an honest one only while their epoch lasts, and the replica took the first proof that it got.

**Fix.**

- A replica asks for a snapshot only once as many parties have connected in its epoch as it needs to vote: five after a wipe or as a successor, and otherwise four. It drops a snapshot if it learns of a later epoch before installing it.
- A replica without a vote log asks all parties for later epochs before anything else, and waits for every answer or timeout. If two proofs differ, it exits with 3 and stores neither.
- The runbook updates the genesis file after a lost disk and after a restore.

**What remains.** A follower knows only epoch e, and the holder of five replica secrets of e controls every address of e that it can reach. Compare a run in which e is still current, those five parties are honest, and the other two are down.
The holder can send the same messages as they would, for any history, and the follower has the same files. There it must follow them, so it follows here. Only a newer file separates the two runs.
Nothing that the follower could verify does, unless the secrets of an ended epoch are gone.

| Attempt | Why it fails |
|---|---|
| Require the log key's signature on a proof, or the operators' approvals. | The genesis file lacks the log key, and stored proofs have neither. Above all, the five keys need no new epoch: they can continue the old one. |
| Let a genesis file expire. | An epoch can last for years, and a cluster whose files have expired could not restart. |
| Let the replica update its genesis file. | A wiped machine gets that file from a backup again. |
| Wait for all parties at every start and switch, in SDKs too. | One paused party would add 4 s to each. So a follower that has kept its state, and has slept through three rotations, still takes the first proof. |

Five seats' secrets are retired after three refreshes at the earliest. The runbook has each party destroy them, and update every copy of the file.

**Cost.** A replica without a vote log starts up to 4 s later if a party accepts connections and does not answer, or drops them. Beside two dead parties, a wiped one fetches no snapshot until one returns or it is forced.

**Test.** `TestWipedReplicaTakesSnapshotOnlyBesideFivePartiesOfItsEpoch` and `TestWipedReplicaRejectsForgedEpochThatArrivesFirst` in `internal/replica/node`.
An expected-failure test of the remaining case was removed: its attacker holds five keys of one epoch, the promises allow two, and no program could pass it.
