# An option with an empty value skipped its check

Status: fixed. Rank 1.

**Found by** a model that tested the commands of banks and monitors.

**How it showed.** With an unset shell variable, `monitor --expected-ids ""` compared no payout, and `bank accept --history-hash ""` no hash. `--policy ""`, `--expected ""` and `--key ""` were accepted too.
A hash with `--last-batch 0` was ignored, and all booked batches were listed again.

**Cause.** The commands took the empty string for an omitted option. The ledger skipped the comparison for every batch whose hash it lacks.

**Fix.** The parser refuses an empty value for every option, except `--decimal-separator`, for which it is the default and the strictest. The ledger refuses a hash for batch 0. A successor still cannot check the hash of the batch that it began with.

**Cost.** A script that passed an empty value on purpose must omit the option.

**Test.** `TestEmptyOptionValueIsRefused` in cmd/custody and `TestHistoryHashNeedsBatch` in bank. Both failed before the fix.
