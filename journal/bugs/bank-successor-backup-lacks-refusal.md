# The recovery from a successor's backup paid a refused payout

Status: fixed. Rank 2.

**Found by** a model that tested the bank's procedures on real processes.

**How it showed.** A successor was backed up and lost after it had repeated one of two refusals. The restored backup had the last booked batch, and paid the second refused payout, whose debt was already paid.

**Cause.** The manual asked a successor's backup to repeat only the refusals that had stopped. It assumed that the backup had attempted all.

**Fix.** The step now asks for every refusal. The program is unchanged: a refusal is in no booked line, so a successor cannot know how many there were.

**Cost.** A restore of a successor repeats all refusals.

**Test.** `TestSuccessorsBackupTakesAllRefusalsAgain` in `bank` follows the new step. It also passes without the fix, which is only in the manual.
