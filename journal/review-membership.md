# Model review of the membership protocol

A model that wrote none of the code reviewed the first draft of `docs/design/membership.md`, before its implementation.
This is not a human audit, nor a security proof. The schedules were constructed on paper, and none was run.
The fixes are suggestions; `membership-epochs.md` says which were adopted.

## Checked

The draft was compared with the service's guarantees and with the designs of consensus, key generation, signing and storage. The code read
was `ceremony.go`, `participant.go`, `registry.go` and part of `dealing.go` in `dkg`, and the signer's ceremony follower. Each step was
considered under a crash, power loss, rollback, wipe, two liars, and a hostile or absent old holder.

No schedule was found that reuses a nonce, or that forks the log with at most two faulty parties over the whole life of an epoch's keys.

## Findings

1. **Critical: secrets that are kept between proposals leak every payout key.** Proposal P1 deals to A to G. A and B keep their
   subshares and veto. P2 replaces them, and the others keep their new secrets. Later C and D are the new epoch's two faulty parties.
   The four secrets decrypt P1's stored dealings, although no epoch had more than two faulty parties.
   *Fix:* reject every signer and encryption key of any earlier refresh entry. Destroy the secrets of a cancelled or replaced
   refresh like retired ones, since its dealings are a complete sharing.
2. **Critical: the draft does not bind a start entry to its refresh entry.** A faulty replica forwards for two joining signers,
   shows P1's refresh entry, omits P2's, and shows P2's ceremonies. They use P1's recipient digest, fail to decrypt, and accuse every
   honest dealer. The answers publish two new shares, and the two liars hold two more. Likewise a dealer can be made to deal to
   cancelled recipients. With finding 1 fixed, a membership forged by retired keys still causes such complaints.
   *Fix:* put the digests of the dealers' and the recipients' keys in the start entry, and so in the context. On a mismatch a signer
   sends nothing. A process accepts one recipient digest for its lifetime.
3. **High: the switch can deadlock.** The switch block is finalized only through a descendant, which no replica stores. Honest party E
   lacks the block after a power loss or a partition, and the other four restart. Their stores have no certificate that covers it.
   Two liars withhold cosignatures. E needs the epoch proof to verify the block, and the proof needs E's cosignature.
   *Fix:* store the descendant headers and their finalization with the switch block, or accept its digest from an epoch entry
   under three cosignatures. Serve blocks while waiting: step 3 of recovery never ends if it names a descendant.
4. **High: choosing cosigners by tree size is unsafe without the log key.** Five retired cosigner keys sign a false tree of an old size,
   and one current liar presents it. If it holds a refresh entry, a signer deals its share to the attacker. If it holds a key or a
   cancellation, an SDK may believe it. The draft restricts the gate, but does not say this of the ceremony feed or of the SDK's proofs.
   *Fix:* a dealer accepts a refresh or start entry only under its own epoch's cosigners. Every other check of an old size needs the log key's signature.
5. **High: a follower need not be cut off to take a forged epoch.** After five replacements, a wiped replica starts from the original
   genesis, whose addresses belong to the old holders. Their forged proof arrives first. It never replaces a known epoch, so reaching
   an honest party does not help. *Fix:* record the digest of the epoch in which a secret was created, and reject a chain without it.
   Ask all parties, and stop on two valid proofs for one epoch. Make an updated genesis a step of rebuilding a party.
6. **High: replacing a seat while two others are faulty stops signing.** The joining replica fetches nothing before the switch, so four
   voters remain for its whole sync, during which it answers no recovery query. If its vote log then counts as stale, it never resumes.
   *Fix:* let it sync before its signer acknowledges, or document the outage. Keep its first-start record valid across standby and snapshot restarts.
   Also, every switch makes all parties wait for the resume rule, which must fit the 2 s bound with one party absent.
7. **Medium: rereading from the oldest open ceremony loses entries.** A forwarding replica omits start 5 and shows start 6. Ceremony 5
   is never open, and `observeStart` ignores it later, so the honest signer is named for a veto. Or, after the signer acknowledged and
   restarted, it omits a dealing: the activation closes the ceremony without a share. `observeStart` also evicts beyond four ceremonies.
   *Fix:* reread from the refresh entry with a new `Participant`, and report ready only with every key. Change the forwarding replica on
   lack of progress, not only on silence. Keep at most four refresh ceremonies open.
8. **Medium: a rollback across the switch counts against the old epoch.** Hostile X and Y finalize and cosign their own replacement with
   A, B and C, while D and E are partitioned. A is then restored from before its vote, and reaches only X, Y, D and E. It resumes, and
   these five finalize another block at that height. That is three faults of the old epoch, when operators believe that X and Y are gone.
   *Fix:* document that they count until all remaining members hold the proof, and keep the epoch outside the data directory.
   Also delete the old vote log once the new one is durable, or losing only the new log looks like a first start.
9. **Medium: the only proof can leave with the old holder.** Two liars give their cosignatures only to the departing honest party. It
   switches before its own cosignature is delivered, and is shut down. Four cosignatures remain.
   *Fix:* the runbook keeps it running until five new members report the new epoch.
10. **Medium: a retired secret decrypts part of a new dealing.** The seed is encrypted to the dealer's old key, and gives all seven of
    its subshares. No threshold is lowered, but a retired secret is required to decrypt no new dealing.
    *Fix:* keep a refresh's seed in memory and let a restarted dealer be excluded, or document the exception.
11. **Medium: the draft omits three rules.** A new secret must be backed up before its signer acknowledges; otherwise three lost disks
    lose the log key. A party that is compromised during a refresh exposes both secrets, and counts in both epochs. Approvals by retired
    operator keys, a replayed cancelled proposal, and a cancellation or proposal after the last acknowledgement in the switch block must have no effect.

## Not checked

The implementation, its encodings and its tests; the code of consensus, block sync, governance, the SDK and the verifiers; latency and
refresh time; stock log tools; and the resharing literature. Findings 2, 3, 4 and 6 rest partly on what the draft leaves unsaid.
