# An empty last element of `--key` was ignored

Status: fixed. Rank 2.

**Found by** a model that tested the monitor.

**How it showed.** `custody monitor --key "$FIRST,$SECOND"` with `SECOND` unset followed one key and exited with 0, although the other had an unknown payout.

**Cause.** The parser drops an empty last element, and [the check for empty values](empty-option-skips-check.md) saw only the whole value.

**Fix.** Every option that takes a list refuses an empty element.

**Cost.** A script with a trailing comma must drop it.

**Test.** `TestEmptyElementOfListOptionIsRefused` in cmd/custody failed before the fix.
