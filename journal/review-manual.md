# Model review of the manual, by a first-time reader

A model read only the README and the pages that it links to, and followed them in a fresh clone. It then compared the rewritten manual with commit `d15ddeb`.

## What held

- Every `sh` block of the guides for the backend, finance, approvers, banks and monitors ran with no change but the port. So did the set-up of seven parties, all rehearsals of the runbook, and the upgrade from `9c60989`.
- These tasks needed only the reference: a daily limit on a namespace, a scoped token, a profile for other column names, signing and exporting pain.001, a return from pacs.004, a directory archive, and both clients' examples.
- Signing a file again, and accepting its receipts again, paid nothing twice. A token without the route `cancel` got an error that forbids a new ID.

The Python client ran from the checkout, because no package index was available to install it. The runbook's incidents without `sh` blocks were read and not caused. `custody demo`, S3, systemd and PostgreSQL were not tried.

## Paying twice

The runbook's steps for a request ID conflict [paid twice in three cases](bugs/reused-id-rule-pays-twice.md). The first was reproduced at the command line with private payouts, and all three in a test.

## What the reader got wrong, or read twice

| Text | Problem |
|---|---|
| `custody cancel`: "do not issue the payout again" | The guide's next command signs a replacement. The message now names that exception. |
| `custody sign`: "another instruction, which no party can show" | It did not say which fields differ. |
| "its `/status`", in the archive's set-up | The reader asked the admin listener, and got status 404. The route is at the public URL. |
| `custody dev` | A restart silently dropped the `[archive]` table from `replica.toml`. The reference now says so. |
| `setup token --dir DIR` | Nothing said that this is the gateway's directory. |
| The routes that `custody sign` needs | That token could not run `custody cancel`, which the same guide requires. |
| "Five operators can permit more, and three can permit less" | It reads as a comparison of two groups. |
| "must back up only its three secrets" | The table above it has four. |
| "dealings" and `pay_by` | The guides used them without a definition. |
| The alert `frozen` | It has nothing to do with a frozen key. |
| The kinds of difference in a reconciliation | A table and a list each had half of an answer. |

## What the rewrite had lost

The comparison covered the runbook, the guides for signing, banks, approvals, operators and upgrades, and the reference for the ledger, governance, the gateway, payout files, private payouts, ISO 20022, reconciliation, the archive and earlier versions.
These statements still hold, and are restored:

- A taken ID that already has a replacement gets no new ID, whomever the logged payout pays.
- The reissue rules apply only to a debt's latest payout. The guide for files and the steps after a rejection lacked that.
- Any unused ID can be cancelled, and repeatedly, which is why the stored ID must be compared with the proof.
- A successor ledger is created with the current key list. The first list can have a `sole` period that has since moved to another bank.
- `bank init --first-ledger`, and the exact prefix of a namespace in a key list.
- A rotated submitter key also gets `forbidden` for a logged request.
- A refusal that fails for any other cause than a paid payout is repeated.
- A program that ignores `uncompared_void_payout` never pays that payout. The octal `--expect-count` concerned the platform, and not the bank.

Details that an error message or `--help` states where they apply stay out of the manual, such as the causes for which `set-keys` refuses a list.

## A second reading, against the code

A second model tried the rest in a fresh clone: `custody demo`, the upgrade from `9c60989`, an S3 archive on SeaweedFS, both clients and the PostgreSQL worker. All worked.
The Python client was installed without an index, beside Debian's libraries. The archive reached `working`, but no segment filled. The units pass `systemd-analyze verify`, and none was started.

It compared the manual's flags with `--help`, its metrics with `/metrics`, its limits and format versions with the constants, and twenty commands' output with that of `9c60989`.
It read the code of the ledger, the gateway's routes, governance, reconciliation and the configuration. For the design pages it checked constants and names, and not the proofs. It repeated no measurement.

| The manual said | The product |
|---|---|
| Offline verifiers need no upgrade. | Those of `9c60989` rejected all 12 sample receipts, because those are private payouts. |
| After `bank refuse` has stopped at an imported ID, `accept` pays no old family. | Only a successor waits. A first ledger can still pay the payout. |
| `--accept-value` and `--accept-account` permit an unusual account. | Neither applies to a private payout. |
| After a lost blinding secret, create a new one. | A SIGHUP refuses that file, so each gateway needs a restart. |
| A backend can use the Go SDK in place of a client. | The SDK builds no private payout, so the parties would see each payee. |
| A replacement needs its first payout's beneficiary or account. | If the first payout is private, it needs the whole instruction. |
| The new readers work with old parties. | `monitor --key` then downloads the log, and a ledger with imported IDs can stop. |
| `pip install custody/clients/python` | The guides run in the clone, where `custody` is the program. Debian's `pip` also needs a virtual environment. |
| Copy the unit, and enable it. | The units run `/usr/local/bin/custody`, which no step installed. |

The reference also lacked the cause `joining`, the names that three signed statements hash, and several limits. The help of `set-prefix` printed `''` as one typographic quote.

Messages now call stored data *damaged*, as the metrics and `/status` of `9c60989` do. The other choice, *corrupt* everywhere, would have renamed those.
The spool's warning and the suffix `.corrupt` keep their word, because that release documents them. Identifiers keep it too.
