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
