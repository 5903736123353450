# Telling a missing ID from a random one

**Problem.** The [check for missing values](shared-payout-checks.md) refused random IDs that ended in `-`, `_`, `/` or a marker. `de5420b3` had signed them.
It excused an ID only if a part had irregular letter case, and most short parts of a random ID have a regular one. It also missed `AirBnbPayOut-`.

**Every rule on this page is reverted.** The code is in 38de4356 and 9c742937.

No rule is exact: `zahlung-` is a prefix, and a possible Nano ID of eight characters. So we looked for a rule whose error falls with the ID's length.

## The first rule

A text costs the bits that describe it as words, numbers and separators. It is a template if that saves enough against 6 bits a character, or 5 for one letter case without separators.
A code can give short descriptions to only few texts, so each further bit about halves the share of random tokens that pass for templates.
Every suffix that could be a token must save those bits, so a prefix such as `payout-` does not count against the random part behind it.
The same rule excuses a last separator, a short marker, a comment mark and a label. It replaces three patterns for regular parts and pronounceable words.

## Options

The rates are refusals in a million IDs of base64url. A model wrote the 129 prefixes and markers with which we tuned, and 40 further prefixes that we only counted.

| Rule | 11 characters | 16 | 21 | Found of 129 | Of 40 |
|---|--:|--:|--:|--:|--:|
| regular letter case, as before | 607 | 65 | 6.4 | 123 | 39 |
| first costs, 1.5 bits a character up to 20 | 15 | 5.1 | 9.1 | 105 | |
| with costs for short words and unusual boundaries | 2.2 | 0.32 | 0.005 | 98 | |
| with about 75 words, and 4 bits for each character above 6, up to 22 | 0.69 | 0.15 | 0.07 | 114 | 38 |
| **the same, up to 11 plus the length, and dearer codes in upper case** | 0.62 | 0.006 | 0.005 | 110 | 37 |

The first costs were too cheap for codes and for runs of separators, so that long random IDs did worse than before. The second and third rows have small samples.

- **Only a list of words** would have no chance refusals, but would miss every prefix that we had not thought of. Not built.
- **Exempting the usual lengths** of 16, 21 and 22 characters would miss the prefixes of those lengths, and not help a prefixed ID. Not built.
- **Looking up the preceding ID** could tell the counter `payout-nan` from Python's. That ID may still be in flight, and `custody sign --dry-run` has no log. Not built.

## Rates

We forced each ending that can matter, drew the rest at random, and weighted the ending by its probability. A last separator had 2 million samples, and a marker 40,000. The old rule got at most a tenth as many.

| Generator | Before, in a million | After |
|---|--:|--:|
| base64url or Nano ID, 8 characters | 11,400 | 203 |
| 10 | 976 | 5.6 |
| 11 | 607 | 0.62 |
| 12, alone or after `payout-` | 380 | 0.12 |
| 16 | 65 | 0.006 |
| 20 | 11 | 0.005 |
| 21 | 6.4 | 0.005 |
| 21 after `po:` | 1,052 | 0.005 |
| 32 | 0.006 | 0.013 |
| standard base64, 16 | 33 | 0.006 |
| base 36, 11 or 24 characters | 0.60 | 0 |
| base 32, 26 characters | 0.19 | 0 |
| base 62, 27 characters | 0 | 0 |

From 16 characters on, what remains is a whole part such as `-null` or `_None`. The table has only the endings; all positions and spellings add up to about 0.03, by calculation.
Such a part stays refused, because `cus_NffrFeUfNV2Hib-None` is also what a customer's token and a missing invoice number give. A refusal leaves the ID unused, and a signature loses a debt.

For the same reason a counter in base 36 still has 22 refusals in its first 30 million values after `payout-`, and 42 without a prefix. `payout-nan` and `payout-null` are the very texts that Python and JavaScript print.

## Cost

The rule finds `AirBnbPayOut-` and `HRPayroll-`. It misses prefixes that the old one found, if they have rare words or codes, such as `auszahlung-`, `SAP-F110-` and `stripe-po-`. `de5420b3` found none on the gateway's routes.
A UUID still takes 0.2 µs. A Nano ID that ends in a separator takes 4 µs, and the worst ID that we built 69 µs.

## Two repairs, and the revert

A tester showed that the first rule [signed disabled rows, totals and `booking-nan`](bugs/random-rule-signs-disabled-rows.md), which the release refuses. Both repairs gave comment marks, labels and markers the earlier rule again, and judged only a last separator by its description.

| Which IDs need no irregular letter case | Refusals in a million, of 16 and 21 characters | Signed by mistake |
|---|---|---|
| those of at least 16 characters (9c742937) | 0 and 0.1 | 21 of the tester's 29 long prefixes, such as `payout-2027-01-booking-` |
| those whose random-looking suffix has 16 | 0 and 0 | `payout-2027-01-M100234-`, and 3 of our 10 further prefixes, such as `ZUER-2027-Q1-LIEF-` |

Each rate is of 10 million IDs. A prefix of codes has no shorter description than a random token that happens to have regular parts, so a threshold only trades one error for the other.
We chose the earlier rule, whose error loses no debt. It now also ignores a random part before a colon.

## Rules that ignore letter case

We then tried two rules that need no threshold, as prototypes. Each rate is of 2 million IDs in base64url. A model chose the 25 prefixes from the tests and from this page.

| Rule | Refusals in a million, of 11, 16 and 21 characters | Prefixes found of 25 |
|---|---|---|
| letter case, as today | 628, 61 and 5 | 22 |
| refuse every last separator, unless the caller declares its IDs random | 31,300, 31,200 and 31,200 without the declaration | 25 without the declaration, and none with it |
| refuse a last separator if an earlier ID continues that text | 0, 0 and 0 | 25 after such an ID, and none before one |

**A declaration** is exact, and per payout it exists as `accept_values`. But `de5420b3` documents every printable ID as valid, and its gateway and `custody sign` take them all.
After an upgrade, a backend with Nano IDs would have 3% of its correct payouts refused until somebody changed its configuration. One objection refuses a whole file, and 38 of 40 files of 100 rows had such an ID. Today's rule refused none of them.
With the declaration, that backend would get `payout-` signed, which is refused today. Declaring the IDs' length would avoid that, but not the refusals after the upgrade.
So this rule would make one of the two bugs 6,000 times as frequent by default, and we did not take it.

**An earlier ID**, such as `AirBnbPayOut-1042`, is evidence that does not depend on the spelling, and random IDs of one length never give it. But the parties' index is of hashes, and cannot be searched by prefix.
A gateway would have to remember the prefixes itself. Two million Nano IDs gave a million, at 0.8 µs an ID, so it would have to forget some, and it would start with none.
It would never see such an ID from code that always omits the number. As a replacement, this rule would therefore sign `payout-` in cases that are refused today. As an addition it closes neither bug, and makes a refusal depend on which gateway gets the call.

The second debt itself gives no evidence: its call has the same bytes as a retry of the first, which must get its receipt. Both bugs stay open.
