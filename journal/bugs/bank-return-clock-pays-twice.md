# A return with a slow clock paid a family twice

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger with an offset clock. An earlier review had seen only that a rejected member becomes payable.

**How it showed.** A replacement was paid and came back, and `bank return` ran with a clock that was an hour, or only 4 s, slow. The first payout and the next replacement were then both paid. A fast clock kept every replacement from being paid.

**Cause.** The return was dated by the local clock alone. And the family check looked only at the latest replacement, because only that clock kept a first payout from being accepted after one.

**Fix.** `bank return` gets the log's size from the parties by a challenge, and a later replacement needs an index of at least that size. The time check stays, with the earlier of the local clock and the parties'.
A first payout is never accepted after a member of its family. The check covers the latest replacement, the imported ones and the first payout, so an old ledger that has paid two members needs a return of both.

Dating a return no earlier than the journal's last record would work offline, but a member that was logged after that record and before the return would pass.

**Cost.** `bank return` needs five parties' public logs. While they are away, no replacement can be signed either. A return takes about 60 more bytes of the journal. Returns of version 1 keep only their time.

**Tests.** `TestRules/ClockDoesNotPlaceReturn`, `TestLedgerOfVersion1OpensWhole` and `TestModel` in bank.
