# `custody status` permitted planned work beside a signer that was too old

Status: fixed. Rank 2.

**Found by** the model that [reviewed derived keys](../review-derived-keys.md).

**How it showed.** After an activation that excluded a party, its replica was upgraded and its signer was not. That signer had no share of a namespace's root, but the status said `Planned work may start.` A restart then left one fault fewer than the operators expected.

**Cause.** The gate read the replica's problems, and an outdated signer is only in the line about the rules.

**Fix.** A party whose replica or signers are too old for the active rules closes the gate. It upgrades without waiting for the gate, as an outdated replica does.

**Test.** `TestPlannedWorkWaitsForAnOutdatedSigner`.
