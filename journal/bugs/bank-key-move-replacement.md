# After a key moved, no bank paid a replacement

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** A payout without `executing_bank` came back after its key had moved. The old bank rejected the replacement as outside its `sole` period, and the new one because the first payout was not its own.

**Cause.** Both the replacement and the first payout had to be the bank's, each at its own log time.

**Fix.** A replacement that names no bank belongs to the bank of its first payout. That is still one bank, since the first payout's ownership was already required. A row in the decision table that says to name the old bank was
the other option, but the platform does not always know which bank that was.

**Cost.** A replacement that both banks have rejected in this way becomes payable. If its debt was settled under a fresh ID, the old bank must refuse it.

**Tests.** `TestRules/ReplacementStaysWithFirstPayoutsBank` and `TestModel` in bank.
