# The SDK as coordinator

## Problem

A party coordinated signing. That cost two delays to reach it and hear from it, two more for shares that it could ask for only
after the checkpoint, and a third role in which the same two faulty parties could stall a request. The SDK had six rules for
hedging between coordinators, and the coordinator had probation, exclusion and probe sessions for signers.

## Decisions

**Jobs name a call, never an index.** The first sketch had two kinds of payout job: early ones by envelope, and explicit ones by
index for lookups. Lookups became ordered envelopes to make `not_found` safe, and then every job could name an envelope and
positions. Authorization always comes from a finalized outcome, so a lagging replica cannot serve a revoked submitter. Only the log
key keeps an explicit form, because replicas need it to publish and because a block's tree head may never get five cosignatures.

**Every party sends the outcome.** The alternative was to let each signer leave out the refused items and say so. Then a Byzantine party that
leaves out a logged item, or adds a valid proof for a refused position whose ID another submitter logged, looks like an honest
party. With three matching outcomes the SDK knows the exact set one delay before the shares arrive, and a result of any other length
is invalid. The outcome also starts the clock for lateness, so the core never sees a checkpoint. It costs seven small messages an envelope.

**Keys by three matching answers, not by proof from the log.** A proof needs the type 2 entry, the ceremony's activation, its 128 KB
attachment and every later acknowledgement that adds a holder. Three matching answers are what a refusal already rests on. The cached
key only decides who is asked and who is blamed: each signature is verified under the public key of the proven entry.

**One comparison in place of states.** A party's lag is the larger of its mean lag and the age of its oldest due job. A job is late
beyond 15 ms + 1.5 times the fifth smallest lag. That alone gives: at most two late parties, no hedge when everything is slow, no
timer of last resort, and a paused party that is usable as soon as it has answered its backlog. Probe sessions are gone.

- I first wanted a decaying peak of the lag, so that packet loss widens the slack. On paper it runs away when the paused pair keeps
  changing: every party has a recent peak of a second, and nothing is hedged any more. The share of late samples is about the same
  under loss and under changing pauses, so a quantile does not separate them either. Samples are now capped at twice the slack.
- Pings look redundant, but without them a paused leader is noticed as a signer only after the leader change, and the backlog of about
  4,000 requests is then hedged in series with it. With them the replacement packages are sent during the stall.
- The model test showed that a party whose penalty ended got every new session, being the least loaded. Two refusing parties caused 260
  repeated sessions for 460 tasks. A returning party now gets no more load than it has answered since.
- Two parties that offer no nonces have no late job and a small lag, so two distant honest parties could be "late" and nobody left.
  A task without any session may therefore use late parties.

**Admission: a window and a stack.** A limit on work in flight has to be large to ride out a stall without a refusal, and small to keep
latency low at the onset of overload. I tried on paper to tell the two apart by gaps between answers (defeated by answers that
trickle in during a stall) and by the offered rate (refuses single calls whenever a file arrives). Serving waiters newest first needs no
such distinction: after a stall all are served, and under overload those that are admitted have not waited.
