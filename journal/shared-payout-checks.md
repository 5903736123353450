# One set of checks for files and the API

**Problem.** `custody sign` refused the ID `payout-None`, but `/v1/payouts` signed it, and a second equal debt was then never paid. Several further checks were missing from both.

**Where the checks live.** `scheme.Check` was already shared, but the bank's ledger applies it too. A new rule there would make signed payouts unpayable, and could not be overridden for a payee who is called Null.
So `lint.ListObjections` is a second set, which only the signing side applies. A payout with an objection is looked up first, and gets its receipt if it is logged.

The checks for spreadsheet damage stay with files. An ID such as `1.5` or `total` is suspect in a CSV file, and ordinary in JSON from a backend.

**The override.**

| Option | Verdict |
|---|---|
| A gateway setting | It would switch a check off for all payees. |
| A query parameter or header | An old gateway would ignore it, which eases upgrades. But proxies log it, and clients merge the payouts of several callers into one call. |
| A member of the payout, `accept_values` | Chosen. It mirrors `--accept-value`, and names the exact value. An old gateway refuses the member, so `custody sign` adds it only to a row that needs it. |

**`/v1/sign`** takes opaque messages, and promises to take any ID of 1 to 128 printable characters. We first left it unchecked. It now [checks the ID of a payout](bugs/sign-route-signs-missing-id.md), and parses a message only if its ID is suspect.
The other checks would need every message parsed, and their mistakes do not merge two debts. `custody sign` sends the override for each suspect ID, because its reader has already judged it.

**Short words in camelCase.** A first pattern took any capitalized letters with a vowel for a word, and refused 87 more of a million random IDs of 11 characters. With acronyms and digits it refused 323 more.
Requiring two words of three letters, with English consonant clusters, refuses 0.5 more, and finds 13 of our 16 sample prefixes.

**Text that was decoded twice.** Valid UTF-8 alone is not enough evidence: `NESTLÉ®` and `CAFÉ’S` have such bytes. They decode to phonetic letters, so the check ignores that range of code points.

**A random ID** of 22 base64url characters contains a marker such as `-null_` about once in 3 × 10^7, by our estimate. Its payout then needs the override, and its ID stays unused until then.
