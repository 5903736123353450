# The ledger paid damaged accounts, and a library update could make it reject a signed payout

Status: fixed. Rank 2.

**Found by** models that tested the ledger and reviewed its dependencies.

**How it showed.** The ledger paid the accounts `None`, `****6789` and `DE8937040044` if a backend had signed them, although a payout file with them was refused.
It also took the current currencies from a library. An update that drops a withdrawn code would have rejected the payouts that were already signed in it.

**Cause.** Only the reader of payout files checked accounts, and the ledger only required one to be present.

**Fix.** The ledger calls `account.Check`, as the reader does. A rejected payout is reissued as a replacement. The ledger has its own list of currencies, which only grows.

| Option for the currencies | Result |
|---|---|
| Accept any three letters. | A mistyped `EUT` would reach the payment system. |
| Accept the union of a fixed list and the library's. | A code that one update adds and a later one drops would be rejected again. |
| A fixed list, and a test that it contains the library's. | Chosen. An update that adds a code fails that test until the list has it. |

**Test.** `TestDamagedAccountIsNotPaid` and `TestEachCurrencyOfTheLibraryIsPayable` in `bank`.
