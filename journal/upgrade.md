# Upgrading from earlier versions

Blocks, vote logs, the store and every lane changed after commit `0bf4ecd`. Each conversion had a unit test, but nothing had started
whole parties on files that the first version left.

## Rehearsal

A cluster of the first version was killed with SIGKILL under load, and its servers were started with the new binaries and the old
configuration files. These are single runs on a busy 32-core machine, over loopback.

| Entries at the kill | A wiped party afterwards |
|---|---|
| 164,151 | It replayed the blocks, and rejoined in 3 s. |
| 1.1 million | It took a snapshot, rejoined in 3 s, and had all old blocks 6 s later. |

In both runs, 3,000 old receipts verified, and signing their file again returned the same entries. The monitor and the audit continued
from their old state. The wiped party signed with two others stopped, and passed `store check`. The first version's `sign`, `verify`,
`monitor`, `audit`, `status` and `keys`, and its curl and JavaScript examples, worked against the upgraded cluster. Its operator's
guide ran unchanged with the new binary.

No step failed. The changelog was incomplete, though: comparing `/metrics` and the sources showed three removed counters and the
coordinator's move to the gateway, and it did not mention the gateway's bandwidth.

## The fixture

Building the old commit inside the test would need the Git history and a second compilation. A stored directory needs neither, and is
exactly what the old binary wrote. The seven stores are nearly equal, which gzip's 32 KiB window cannot use: a first directory took
1.7 MB with gzip and 273 KB with xz. Most of it was idle blocks. Killed within seconds of its start, and compressed with Zstandard,
which the store already depends on, it takes 100 KB. It is too short to contain a snapshot or an index run; the conversion deletes those
unread.

## Sizing

The runbook's figures come from the growth of the stores, and from the byte counters of the TCP sockets (`ss -tinp`), during one run of
`custody bench --dir DIR --via gateway --rate 5000 --batch 100 --duration 60s` on a dev cluster. They omit TCP and IP headers. The first
version's run was at 2,000 requests/s.

| Bytes a request, mean of the parties | First version | Now |
|---|---|---|
| blocks; entries and tree; ID index | 344; 90; 15 | 340; 80; 14 |
| replica to other parties and gateways | 635 | 223 |
| replica from other parties and gateways | 645 | 498 |
| replica to its signers; back | 380; 98 | 394; 96 |
| gateway to all parties; back | not measured | 3,174; 1,244 |

## From the second version

`custody dev` cannot resume a cluster past epoch 0, and epoch entries hold addresses. So this fixture runs on fixed ports, with its own configuration files. It
needed a snapshot, since that is where a replay and a restore can differ. Waiting for 4,096 live blocks would have stored as many certificates, so the script first
appends empty blocks with the old version's `extendlog`. The result takes 780 KB.

An archive needs 150,000 blocks, and that directory took 8 MB, so it is not stored. We ran the same test on it once, with the first segment archived at four parties, and it
passed. A first attempt failed in `store check`: `tar` had stored the cloned segments as hard links, which the test's extractor skipped.

After the spool's records changed, we created that directory again with `create-6d969cb.sh 151000`. Four parties had archived the blocks up to 65,535, and party 1's spool held 145 KB of
version 1 records. With the serving path of 49d82e9, `TestUpgradeFrom6d969cb` passed on it at the first attempt, in 14 s on four cores. `TestUpgradeFrom0bf4ecd` passed beside it.

We also killed each earlier version at 4,000 requests/s and started the new build on its directory. These are single runs on a busy 32-core machine, over loopback.

| Version | Entries at the kill | Signing again after | A wiped party had all blocks after |
|---|---|---|---|
| `6d969cb` | 98,642 | 3 s | 3 s |
| `0bf4ecd` | 231,455 | 6 s | 4 s |

The new audit worked against both running old clusters, and the new `monitor --key` against the second. After the upgrade, both old audits stopped at the rules entry, as
expected. The old monitors, verifiers, `sign` and `status` kept working.

## From the third version

The fixture of `97c0637` has a limit, a void, a refresh, a freeze, a snapshot, a bank's ledger with two batches, and the state of a monitor and an audit. It takes 1.2 MB. The freeze is there
because block version 4 changes what an unfreeze needs: the test writes one against an idle upgraded cluster, whose log may not have the rules entry yet.

The variant with an archive takes 8.4 MB and is not stored. We created it once with `create-97c0637.sh 151000`; four parties had archived the blocks up to 65,535, and `TestUpgradeFrom97c0637` passed on it.
