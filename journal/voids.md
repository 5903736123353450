# Telling banks about a void

After a revocation the thief's receipts still verified. A void is a log entry, but a bank does not download the log, so it must learn that no
entry of this kind is missing. The list of proposals was three parties' unsigned word, under whatever checkpoint a server offered.

| Option | Why not, or why |
|---|---|
| Commit to the voids in each checkpoint. | It needs an extension line, which the checkpoint format excludes. |
| Scan every entry since the last run. | That is 40 million entries a day for each bank. |
| **Five fresh cosignatures, and three signatures on the list up to that size.** | Two quorums share an honest party, so the tree holds every earlier void, and one of the three signers is honest. It costs one signature a request. |

Three holes showed up:

- The members of an epoch keep cosigning its last tree until they hold the next proof. Such a checkpoint is fresh, and hides everything after the
  switch. Its list includes the epoch entry, so the client requires that the replayed epoch equals the proven one.
- Replicas accepted cosignatures up to five minutes old. Under load a checkpoint has only the first five, so one fast party that backdates could
  have denied banks a fresh one. Replicas now ignore a cosignature that is much older than their own tree head.
- `submit` reported success as soon as three parties had applied the void. On a busy machine, the end-to-end test's bank started at once, got a checkpoint
  from within its clock tolerance, and accepted the thief's payouts. `submit` now ends only after a checkpoint covers the void and the tolerance has passed.

A merchant's monitor does not require the signatures. It is upgraded before the parties, whose old version signs nothing, and it decides no payment.
It also keeps no ledger, only each key's submitters, so a run downloads just the new proposals.

## Readers that do not pay for history

Each run of `custody sign`, `bank` and `reconcile` replayed every proposal to learn the voids. With 1,500 proposals in the test log, that took 9,057 requests to the public log, in each of three runs.

| Option | Why not, or why |
|---|---|
| Cache the replayed state at the reader. | `custody sign` has no state directory, and the first run would still read everything. |
| List only the proposals that contain a void. | Their approvals need the membership of their time, and voiding needs the submitter's earlier proposals. The cost would grow with the voids. |
| **Three parties sign the epoch, the rules version and the voids.** | It takes 28 requests, with 2 proposals and with 1,500. |

The trust is the same as before. Three equal answers include an honest one, and three parties could already hide a void by their list, or declare one with their operators.
A party signs its present voids, since it keeps none of an earlier size. That is safe because voids only grow, and the size in the signature is one that its own tree has reached.
A void that arrives during a run can split the answers, and the reader then asks again. It never takes their union, because one liar could then void an honest submitter in a bank's journal for ever.

Banks upgrade before the parties do, so the replay remains for a cluster in which fewer than three parties sign a summary. The summary is a query of the existing route:
an earlier party then answers at once with its list, whereas a new route's 404 would look like a size that is not yet published. Reading the whole ledger, as `governance list` and `setup check` do, still costs six requests a proposal.

### Review of the summary

A model that had not written the summary reviewed it, and found no way to hide or invent a void with two faulty parties. The argument rests on these facts of the code:

- A party signs a size only up to its published one. That is held in memory, and is the size of one of its own applied blocks, so a restart or an old disk cannot raise it above the party's state.
- A proposal changes the ledger before its entries are appended. So the state that a party signs is never older than that size, and an old signature for the same size is as good as a new one.
- The signed text is unambiguous, and names the origin and the size. The reader counts each party once, under the key of the epoch whose five parties answered its challenge.
- A liar can force the replay only if fewer than three summaries agree, and the replay needs three signed lists.

It also ran `custody bank accept` against real processes. A proxy stood before each public URL, and signed false summaries with the keys of the lying parties.

| Case | Result |
|---|---|
| Two, and then three, upgraded parties beside those of `9c60989` | Each void was found. |
| Two liars omit a void. The others serve summaries, or one does, or none does. | The void was found. |
| Two liars omit a void, a third party was paused while it was logged, and the other four do not answer for their summaries. | The run decided nothing, and exited with 1 after 15 s. |
| A party restarts from a disk that lacks the void, and is asked for the current size about 4,300 times. | It was down or answered 503, and then had the void in all 2,829 summaries. |
| Two liars add a void, beside five and beside three honest parties that answer. | The added void was ignored. |
| Runs with a new ledger repeat during a void's `submit`, and during a refresh of the shares with a void. | All 69 and all 238 runs had the void, in both epochs. None started early enough to miss it, which a run may until `submit` ends. |
| Control: three liars | They hid one void and added another. |

One thing has changed for three faulty parties, which is beyond the fault model. The replay checked a void's approvals, so inventing one took three operator keys and left a log entry.
Now three replica keys suffice, and no audit shows it. The bank's journal keeps such a void, so that bank would need a successor ledger. It can reject payouts, but pays none.

The check of the summary's epoch had no test. `TestNothingHidesVoid` now has two cases for it, and `TestLaggingPartyDoesNotConfirmTwoLyingOnes` covers the lagging party.
