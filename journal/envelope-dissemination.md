# Envelope dissemination, catch-up and transport

## Problem

Consensus orders digests, so the envelopes must reach the voters by another path, and two Byzantine parties must not be able to use that
path to stall honest leaders, fill disks or make honest replicas suspect each other.

## Who may vote for what

| Option | Why not, or why |
|---|---|
| Vote for any well-formed envelope; let the state machine ignore junk | A lying leader then writes up to 28 MiB of junk to every disk in each of its views. |
| Vote only for envelopes that the local state authenticates | Replicas are at different heights. An envelope of a submitter that is being added or revoked gets five acknowledgements with the Byzantine parties' help, and then splits the honest voters in every view until it expires. |
| **Accept what the local state authenticates, or what three parties acknowledged** | Chosen. An honest leader has five acknowledgements, three of them honest and sent to all, so every honest voter accepts sooner or later. Two Byzantine parties alone never reach three. |

The first draft fetched an envelope only when a proposal needed it. On paper that let the Byzantine parties make an envelope ready at one
honest replica and unknown to the leader (three honest holders, and their own two acknowledgements sent to that replica alone). That
replica would time the honest leader out, or suspect it of censorship. Fetching at three acknowledgements, as in Bracha's reliable
broadcast, makes readiness total. `TestWithheldEnvelopeIsReadyEverywhereOrNowhere` covers it.

Acknowledgements are not signed: only the receiver acts on them, and TLS authenticates the sender. They are sent before the
spool's fsync, so that the fsync overlaps the round trip; the vote is what waits for durability.

## Two writes of each envelope

An envelope is written to the spool on arrival and to the block store when it is final. One log for both would halve the bytes,
but whatever is accepted and never finalized would stay in the permanent store, and blocks would no longer be contiguous. Not built.

## Catch-up

Sending whole blocks needs either unbounded buffering (a block is proven only by a later certificate) or trust. Sending headers first
avoids both, and lets the bodies use the same fetch path as a live replica that missed a broadcast. Only one certificate in 64 is
verified and kept; the hash chain proves the rest.

## Transport: frames over TLS, not gRPC

Not measured against gRPC. The reasons were structural: votes need their own TCP connection anyway, so HTTP/2 multiplexing buys
nothing; the signer would link an HTTP/2 stack; and envelopes can be forwarded as the bytes that arrived. Messages are still protobuf.
The framing is about 200 lines.

The first plan had two one-way connections for each pair. After a restart the peer's answer to a recovery query would be dropped
until its own dial succeeded, so each pair now shares one connection, dialed by the lower ID.

## not_found needs five answers

The first plan was to require three matching answers. A receipt proves only that three honest parties applied the entry, so two Byzantine parties
and one lagging honest party can all say `not_found` about an acknowledged request. Five answers include one of the three.
