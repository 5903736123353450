# The clients hid the refusal of a replacement's first payout

Status: fixed. Rank 2.

**Found by** a model that tested both clients on real processes.

**How it showed.** The first payout was archived, and the caller passed it with another reference. The call returned the replacement's receipt without `replaced`, and without any error.

**Cause.** Both clients discarded the first result of each pair.

**Fix.** If the first payout has an error and the receipt lacks `replaced`, the call fails and names that error. The code is `unavailable`, because the replacement is logged: a final refusal would invite a new ID for the same debt. The same call with the signed fields gives the whole receipt.

The gateway still signs such a replacement unchecked, as it does one that comes without its archived first payout, and the bank makes the checks. It cannot pair the two in every case, since it keeps no ID of a payout that it cannot decode.

**Cost.** With several gateways, such a call asks each once.

**Test.** `checkRefusedFirstPayout` in `TestClientsOnRealCluster`.
