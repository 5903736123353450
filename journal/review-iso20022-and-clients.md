# Review of ISO 20022 files and the clients

A model that wrote none of the code used them on real processes. This is not a human audit.

## Found

| Bug | How it was found |
|---|---|
| [An imported payout's return file also returned its replacement](bugs/return-file-takes-replacement-for-import.md) | Asking which payouts the index of end-to-end IDs lacks |
| [A return of another payment was recorded](bugs/return-file-of-another-payment.md) | Reading the elements of pacs.004 that the reader skips |
| [One payout could make an export invalid](bugs/export-invalid-or-false-elements.md) | 4,408 payouts with unusual values in 38 fields. The gateway signed 2,250, and `xmllint` rejected 3 of those. |
| [`NOTPROVIDED` as a bank, and the debtor's account type](bugs/initiation-placeholder-and-account-type.md) | About 50 edits of a pain.001 file |
| [The Python client hung after a fork](bugs/python-client-hangs-after-fork.md) | A fork with 20,000 calls in progress |

## Held

- That export had every signed value that pain.001 can express.
- `reconcile`, `monitor` and `cancel` with a pain.001 file of 3,000 payouts noticed one changed name, and a wrong key.
- A rerun of `custody sign` completed old receipts that were shuffled, doubled, partly missing or damaged. It refused a cut line and a changed row.
- A successor, and a backup without the batch, refused a return by either identifier.
- The Go, JavaScript and Python verifiers gave the same verdict on 6,000 mutated receipts, of which 241 were valid. The JavaScript one verified them concurrently, through its caches.
- Both clients signed every payout over TLS across a SIGKILL of the gateway, and moved to a second gateway when the first was paused. Python also did with 200 threads, and with `asyncio`.

The bank's model already had version 4, receipts without their instruction, and replaced submitters. The tests of the procedures did not.
`TestBankProceduresPayEachPrivateDebtOnce` and `TestStolenKeyProcedurePaysEachPrivateDebtOnce` now do, and they found no bug.

## SEPA

The guidelines themselves were not available, only summaries and quotations of them. Those agree with the scheme's amounts, lengths, codes, identifiers and countries. They differ from it in three points:

- The debtor's address is mandatory if either bank is outside the EEA. The scheme still does not require it, because the API promises that its eleven basic fields suffice for `sepa`. The manual says when to give it.
- Letters beyond the basic Latin set need an agreement with the bank. The scheme admits them, so that `José` can be paid.
- An address of only lines and a country may still be permitted, since one source says that its end was postponed. The scheme requires the town, so such a file is refused with that reason.

## Left alone

- `Issr` is not signed, so a Belgian or Dutch structured reference needs `--ignore-column`. A proprietary local instrument with the form of a code, such as `CH01`, is refused.
- Namibia's country code `NA` needs `--accept-value`.
- The Python client's timeout applies to each read, so a server that keeps sending a few bytes can prolong an attempt.
- `fetch` removes a path segment of dots, so TypeScript's `getReceipt` gets an error for the IDs `.` and `..`.
