# Auditing from a checkpoint

## The problem

A first audit reads the whole log: 59 s for 10 million entries on loopback, and days for a year of payouts. An auditor who is responsible for one period, or who trusts a predecessor's result, needs
only the later entries. But their checks need the state at the checkpoint: the permissions, each key with its last entry, the open ceremonies and all request IDs.

## Where that state comes from

| Option | Why not, or why |
|---|---|
| The parties publish a signed snapshot of an auditor's state. | It is a new format that every party must compute alike, and the auditor would take the permissions on the word of those whom it audits. |
| The earlier auditor hands over its state directory. | That already works, and finds every repeated ID. It takes 16 bytes for each request ever logged, and needs a predecessor. |
| **Read only the earlier proposals and key activations (chosen).** | The endpoints exist, also at 9c60989, and each entry has a proof. |

Ceremony entries have no list, so the audit cannot rebuild a ceremony that was open at the checkpoint. Accepting such a ceremony's keys unchecked would leave a gap at every
start. The proposals show when none can be open, though: no change of members is pending, and every created key is active. So the audit moves its start back to the last such point.

`/heads` could supply each key's last entry, but it refuses once the keys have about 65,536 later entries, which is five seconds of the peak. So the first later link of each key is only bounded.
That, and an ID that is used on both sides of the checkpoint, are the two checks that such an audit lacks. Its summary names its first entry, and its state directory
refuses a run that claims the whole log.

## Result

On a log of 10.1 million entries and 2,000 keys, the last 100,100 entries took 0.76 s, and the whole log 59 s. These are single runs, with the cluster on the same 3 cores.
The time still grows with the number of proposals and keys. A test audits from every checkpoint that it could record while a real cluster replaced a party and refreshed its shares.
