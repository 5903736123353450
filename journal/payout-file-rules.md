# What a payout file says, but does not sign

## The problem

Fifteen kinds of real file gave a wrong result: `Rs.500` was signed as 0.50, `GBp` as pounds, `NULL` as a request ID, a cancelled row
as a payout, and the payer's IBAN as the payee's. Each could have had a special case. They come down to four rules.

| Rule | Kinds that it covers |
|---|---|
| A value has exactly one reading. | a point after a symbol; minor-unit codes; the unit in a header; dates; markers of a missing value |
| What is meant as an IBAN is checked as one, and nothing else is. | lengths; odd separators, look-alikes and masks; creditor references |
| An unsigned column does not bear on the payment. | another IBAN; a bank code; a status or direction; rows with one ID that differ in it |
| A row that no bank could pay does not use up its ID. | `pay_by` in the past; a replacement of the wrong payout |

## Options and wrong guesses

- **Statuses.** A list of accepted words would refuse every `State` column of addresses and every other language. A list of refused words
  misses `makulerad`, and cannot know whether `Debit` is money in or out. So there is a short list of refused values, and one rule that needs no
  vocabulary: in a column named as a status or a direction, all rows must agree. A file in which every row is cancelled, in a language that
  is not listed, still passes.
- **`Rs.500`.** Reading the point as the symbol's is right for rupees, and wrong for `$.50`. A table of symbols would be a guess for each
  locale, so both are refused. `Rs. 500` and `Rs.500.00` have one reading, and are accepted.
- **IBANs inside text.** A search over any grouping would take the middle of about one UUID in 10,000 for a Belgian, Bosnian or Estonian IBAN (calculated),
  and so refuse every large file with a trace ID. A part of a cell counts only in the electronic form or in groups of four.
- **Lengths are for clients.** Replicas replay old blocks through their parser, and the registry gains countries.
- **An expired row.** Refusing the whole file would also withhold the receipts of its signed rows, which a rerun must return. The row
  is looked up instead, and sent only if it is logged.
- **Voids in `custody sign`.** Asking on every run would put a round of seven parties on the path of a fresh file. A void revokes its
  submitter, so only an entry that is older than the run can be void.
- **The monitor.** With receipts as its only input, it cannot tell a fetched receipt from an earned one. Keeping the alert for ever
  would punish every slow file. It takes the intended payouts instead, and then a receipt alone counts for nothing.

74 variants of a clean file (separators, encodings, titles, number and date forms) gave no silent misreading. Two ordinary forms
stay refused with their cause: lines that end with CR alone, and amounts in scientific notation.

## Speed

Validation came before the first request and ran on one core. Only the index of IDs, the totals and two checks depend on earlier rows, so the
rest now runs in chunks on all cores. `custody sign --dry-run`, ten columns, 16 cores of a shared host with a load near 100, three alternating runs:

| Rows | Serial | Chunks |
|---|---|---|
| 15,000 | 234 to 257 ms | 124 to 148 ms |
| 1,000,000 | 11.4 to 11.7 s | 4.4 to 5.3 s |

A third of the CPU time stays serial: reading, the map of IDs and the dry run's output. The same commit lets the receipt parser pass
base64 eight bytes at a time. Signing 15,000 rows on a local cluster took 0.88 to 1.12 s before it and 0.74 to 1.02 s after, with the same CPU time (1.1 to 1.2 s), so
that host could not resolve a gain. Page faults are 16% of the command's CPU time. Running without the heap ballast cost about 0.15 s more of it, and saved no system time.
