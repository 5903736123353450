# Scoped tokens

## The problem

A gateway had one bearer token. A support tool that reads receipts needed the token that pays and cancels with every key.

## Where the scope is checked

| Option | Result |
|---|---|
| a check at the start of each route | Not built. `/v1/payouts` alone reaches the SDK in four places: it signs, looks up `replaces`, looks up its own ID after an objection, and signs again under earlier blinding secrets. Each new one would need its own check. |
| one submitter and one gateway for each caller | The parties then enforce the scope, which is stronger, and it remains possible. It takes five operators for each token, and cannot express "read only". |
| a `Signer` that wraps the SDK for one token | Chosen. The handler no longer has the SDK, so a route cannot forget the check. |

Only `/v1/payouts/prepare` reaches no `Signer`. It shares its decoding with `/v1/payouts`, and that step applies the same check.

## The side doors

| Door | Rule |
|---|---|
| a lookup has no key | The gateway fetches the receipt and then checks its key. The answer is `forbidden`. `not_found` would hide more, but a backend may reissue after it, and the entry is public anyway. |
| a conflict has `logged_message` | It is removed, with the key and the detail, if that key is outside the scope. |
| `replaced` | It comes from the same lookup. |
| `replaces` names another caller's ID | A bank pays one member of a family, so a replacement can suppress or redirect that payout. `replaces` therefore needs the prefix too, in a message of `/v1/sign` as well. |
| an approval service | It is asked behind the scope, so a refused request uses up no velocity rule. |
| the admission stage | It knows no token. An expired token counts as anonymous, so it never raises its connection's buffer. A forbidden route is refused before its body is decoded. |
| the submitter's `remaining` | Left visible. The limit applies to the token's payouts, and `limit_exceeded` states the same number. |

## Smaller decisions

- A token names groups of routes. The three routes that sign confer the same power, so separate names would only allow a list that looks narrower than it is.
- `keys` and `expires_at` are required. A forgotten field must not mean "everything, for ever".
- The hash has no salt and no stretching, because the command generates 256 random bits.
- The token is a label of new counters, and not of `custody_gateway_call_seconds`. That histogram has 15 series for each route and code, and an alert needs some of them to exist in advance.
