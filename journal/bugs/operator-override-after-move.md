# The address override of a moved party returned at the next restart

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** A gateway and a replica had `party_addresses` for three parties, which then moved. All went well until a restart, after which both dialed only the obsolete addresses, and the gateway signed nothing.

**Cause.** An override ended when the party's address differed from that in the last epoch of the genesis file. `setup update` makes the two equal again.

**Fix.** The rule no longer depends on the file. An override is always dialed first. If the party has ever moved and the override fails, its current address is dialed, and then each in turn. Keys are pinned, so either is safe.

| Option | Result |
|---|---|
| An override belongs to the address of epoch 0. | It would silently drop an override that somebody wrote for a party's second address. |
| A new syntax that names the replaced address. | Existing files would keep the defect. |
| Dial the current address first. | Whoever needs an override because that address drops packets would wait 2 s for each connection, with no remedy. |
| Dial both at once. | If both work, the slower connection displaces the faster at the listener. |

**Cost.** An obsolete override that drops packets delays the connection to that party by 2 s after each start, move or switch, until it is removed.

**Test.** `TestOverrideMeansTheSameAfterAMoveAndARestart` in `internal/config`, and `TestMaintainDialsFallbackAddress` in `internal/network/transport`.
