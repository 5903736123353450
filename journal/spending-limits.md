# Spending limits and emergencies

## Problem

One gateway token could sign any amount. Its holder could also take other submitters' request IDs, a grant could not be
withdrawn, and stopping a leaked key took three companies.

## The 24-hour total

| Option | Result |
|---|---|
| Calendar day | Rejected: twice the limit passes around midnight. |
| Token bucket | Rejected: a full bucket plus a day's refill is twice the limit in 24 hours. |
| One record for each payout | Exact, but 40 million records a day in every snapshot. |
| Buckets of 15 minutes, each counted until its last payout is 24 hours old | Chosen. It never undercounts, and overcounts for at most 15 minutes. |

A window has at most 97 buckets of 16 bytes: 3.1 MB for 2,000 busy keys in one currency, by arithmetic. Dating a bucket by its
last payout, not by its end, frees yesterday's cutoff batch 24 hours after it ended. Sums saturate at 10^18, above every limit.
Spending before a currency's first limit is not counted: counting for unlimited keys would let a submitter create a window
for every three-letter code.

## Cost

`go test ./internal/replica/state -run - -bench Machine -benchtime 150x -count 5`, on a busy shared machine. The figures are
the serial time of a request without storage, median and range, with limits on the keys and on the submitter.

| | No limits | Limits |
|---|---|---|
| 2,000 keys, each about once in an envelope | 661 ns (650 to 684) | 1,057 ns (1,039 to 1,166) |
| one key | 194 ns (177 to 200) | 219 ns (219 to 234) |

The 0.4 µs are under 0.2% of a signature at 5.5 verifications, or 335 µs. Parsing the amount adds nothing, because payout
binding parses every message anyway, off the serial path. A limit points to its window, so the serial path has no further map lookup.

## Three to narrow, five to widen

Whether a change widens is known only when it is applied, so replicas order it with three approvals. A rejection used to be
permanent. That would have been a veto: a faulty party that sees a proposal with five approvals could submit it first with
three. Forgetting such a rejection would let anybody order the proposal again and again, and apply it after its operators were
told that it failed. So the rejection is permanent for copies with fewer than five approvals, and only for those.

Widening is judged against the state before the whole proposal. Otherwise the second currency of an emergency proposal would
widen what its first one had narrowed. As with freezes, a widening does not lift a restriction that came after its creation.

`set-limits` states the whole limit of a currency. With "omitted means unchanged", an approver could not tell the result from the proposal.

## Self-revocation

It is a proposal whose one approval is the submitter's, so auditors verify it with the existing entry types. Anybody can make
one with a fresh key. It is therefore refused by its size before key ranges are expanded, and is neither ordered nor recorded
unless the key is a live submitter's.

## Reading the state

The remaining amount is private and has no proof, so it is an ordered query whose answer needs three matching parties, as a
refusal does. The public listing could replay the whole log, which does not scale to 10^9 entries, or trust three parties for its
content. It trusts them only for the indexes of the proposals, and replays those with inclusion proofs.

Snapshots held the text of each rejection, which would differ between software versions. The text now stays in memory, and a
restarted replica gives a fixed one. Five honest parties with two possible texts still include three that agree.
