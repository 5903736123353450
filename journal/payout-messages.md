# Payout messages and payout files

## Problem

The release signed opaque bytes and checked a payout only in `custody sign`. A receipt for key A could hold a payout that named key B,
one payout could be logged under two request IDs, and `verify` accepted a negative or repeated amount. Damaged files were signed.

## Which messages are payouts

A canonical parser is easy. The hard part is the other direction: a message that it rejects must not be a payout to any bank's JSON parser.

| Option | Result |
|---|---|
| Decode with `encoding/json` and read `type` | Rejected. It misses what other parsers accept (a byte-order mark, UTF-16, comments, trailing text), and a new Go version could change a replica's verdict. |
| Refuse every message that contains `custody/payout/` | Rejected. It misses `\/` and `\u0063`, and refuses a note that mentions the type. |
| Find `type` followed by a string with that prefix, after decoding escapes and dropping all bytes that are not visible ASCII | Chosen. One rule covers white space, byte-order marks, UTF-16 and UTF-32. It also refuses a payout nested in another object, which we accept. |

The check takes 0.44 µs for version 1, 0.82 µs for version 2 with an IBAN, and 0.35 µs for 200 opaque bytes, without allocating.
The slowest input tried, 16 KiB of backslashes, takes 151 µs (shared 32-core AMD EPYC).

The decimals of each currency and the set of white space are frozen in the code. Unicode normalization and the list of current currencies
change with library versions, so only `custody sign` applies them. The JavaScript verifier states the same rules differently, with a regular expression
and `JSON.stringify`, and both run the cases in `test/payoutcases`.

## Files

- `encoding/csv` refuses `Monitor 27"` in an unquoted field, unless `LazyQuotes` is set, and then an unclosed quote consumes the rest of the
  file. It also skipped empty lines inside our per-row size limit, which is how rows after 1 MiB of them were dropped. A 35-line splitter replaced it.
- A text marker (`'00123`) is refused, not removed. The release signed the marker as part of the request ID, so removing it on a rerun would
  pay the row under a second ID. Removing invisible characters is safe: the release refused them in IDs, and in other fields a rerun gets a conflict.
- A totals row is named as the cause, not used as a control total. Such a row often adds different currencies, and truncation removes it.
- Of 69 generated variants of the sample file, 45 were accepted with the expected values and 24 were refused. One refusal had a wrong cause,
  a row of units taken for a totals row, and was fixed. CR line ends and amounts with an exponent stay refused.

## Outcomes

After SIGINT the release dropped its calls in flight, and reported 1,000 of 16,000 logged rows as signed. The calls now get two seconds
to finish. On a running cluster, an interrupted file of 100,000 rows reported 16,000 signed and 84,000 unsent, and the log had exactly 16,000.
A refusal after an attempt of unknown outcome counts as unknown, unless it is `cancelled` or a conflict.

Skipping rows whose receipt is in the output opened a new wrong answer: the receipts of a test cluster would pass for signed rows.
One lookup of the first receipt now checks the log before anything is sent.

"Already signed" means only that the output had the receipt. We considered comparing an entry's timestamp with the start of the run, but
a clock that is two seconds fast would then report every row as already signed.
