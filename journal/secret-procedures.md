# Procedures that cannot destroy a key

The runbook's refresh proposed `party-*/descriptor.json`, which matched the old descriptors. The cluster accepted that, the epoch advanced, and the
next step said to destroy the old secrets. After a real refresh the signer lived in a second directory, which broke a move, a restore and a reboot.
No test had run the runbook: the membership tests used the same commands with their own file names.

## The test before a secret is destroyed

An epoch number, a log line and an exited process can each have another cause. `custody setup check` replays the proposals under a fresh checkpoint
and looks the secret's public keys up. `retired` is final, because the ledger never lets a key return. A secret that the log does not mention gets
no answer: calling it `pending` would also describe a secret of another cluster, and calling it `retired` would destroy one whose proposal is still being approved.

## Where the next secret lives

| Option | Why not, or why |
|---|---|
| One process runs the old and the new signer. | No second unit, and no gap in the metrics. But the retired X25519 key would stay on the Go heap of a process that keeps running. |
| A command `setup install` that swaps the files. | It would be a second place that decides to destroy a secret. |
| **`next/` inside the party's directory, and `mv` after `setup check`.** | A second unit starts while that directory exists, so a reboot is safe at every step. |

A descriptor used to take unchanged keys from `.pub` files, which a refresh made stale and a restore did not bring back. It now takes them from the genesis file.

## Signers of an abandoned refresh

The first idea was to exit when a later epoch has other keys. After `cancel-change` there may be no later epoch for months. An abort entry is no
signal either, since a timeout logs one too. So the replicas log an abandonment with the digest of the recipients' keys. A signer that was down
at that moment is no longer admitted and cannot read it, so the first idea stayed as well.

## Replacing a submitter

A new kind of operation could copy grants and limits inside the ledger. Instead the tool reads them from the log and writes existing operations into one
proposal. That needs no replicated rule, and the approvers see every grant and limit that they approve.

## The test

It runs the runbook's blocks after the guide's, all seven procedures twice, with reboots built from the units' own commands. Its first run failed in the
last procedure, where `setup gateway` refused to overwrite an outdated `genesis.json`. A wrong guess on the way: we first required proofs of possession
wherever a genesis is built, which would have stopped `custody dev` from resuming any older directory.
