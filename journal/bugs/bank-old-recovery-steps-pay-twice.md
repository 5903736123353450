# The old recovery steps still paid twice

Status: fixed. Rank 1.

**Found by** a model that reran the original cases of both bugs against their fixes.

**How it showed.** A bank passed its booked batch lines as `--paid` and reset its batch number, as the documents of `97c0637` led it to. Every command exited with 0. The first import was paid again, and an outdated backup passed `--last-batch`.

**Cause.** The fixes of [the lost import](bank-recreate-drops-import.md) and of [the batch numbers](bank-recreate-batch-numbers.md) added a safe procedure, but left the unsafe one working.

**Fix.** Without `--booked`, `init` refuses a `--paid` file with the message of a payout that replaces nothing, and names the new steps. `--first-ledger` states that no batch was ever booked. A first import of IDs and of replacements' messages works as before.

Refusing every message would also stop each first import with a replacement, which needs its message. Demanding the statement of every `init` would break all first imports.

**Cost.** A first import that gives ordinary payouts as messages needs the new option. Booked lines that were reduced to IDs, or that are all replacements, look like a first import and are not noticed.

**Test.** `TestBookedLinesAreNotTakenForFirstImport` in bank.
