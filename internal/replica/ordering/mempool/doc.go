// Package mempool holds envelopes from their arrival until their block is applied, as a
// deterministic state machine. It performs no I/O, reads no clock and starts no goroutine: the host
// passes events to a Core and carries out its Output.
//
// A replica accepts an envelope that its state admits, or that three parties have acknowledged,
// since one of those is honest. It resolves the envelope's request IDs, writes it to the spool, and
// acknowledges it to all. Five acknowledgements make it ready. docs/design/consensus.md shows why
// this keeps every final block available. resolution.go, provisional.go and congestion.go say what
// else an acknowledgement waits for at a joiner, with old entries, and on a full link.
//
// The delays below are multiples of the grace period, which is the measured round trip plus
// health.SchedulingMargin.
//
// # Proposing
//
// The leader proposes ready envelopes by their digests. It need not hold one, because three equal
// acknowledgements prove its size and expiry, so a submitter gains nothing by omitting the leader.
// The leader divides each block equally among the submitters that have envelopes.
//
// Waiting for the acknowledgements costs one network delay and one fsync. So the leader proposes an
// envelope early, at once, if it came straight from its submitter. The risk is that the voters lack
// it and must fetch it from the leader. Two rules bound that risk:
//
//   - At most minUnacknowledgedBytes are proposed early at a time. That limit rises with the bytes
//     that are ready.
//   - An acknowledgement says whether the envelope was late, which means that it was fetched, or
//     arrived more than a grace period after its digest. If a late copy delays the fifth
//     acknowledgement by a grace period, the submitter gets a penalty, during which its envelopes
//     are not proposed early. penalty.go has the durations.
//
// One claim of lateness suffices, because with two parties down a submitter can delay the quorum by
// omitting one party. So two faulty parties can cause a penalty for an honest submitter. A penalty
// outlasts a change of leader, but not a restart or an epoch. A party whose host has paused neither
// claims nor penalizes the lateness of the envelopes that it learned of before or just after that pause.
//
// # Fetching
//
// A replica never sends an envelope unasked, so healthy replicas exchange only acknowledgements.
// When it learns of an envelope that it lacks, it sends a query with the digest to one holder.
// Governance and ceremony envelopes spread in this way, as do those of a gateway that reaches only
// some parties. A long backlog of finalized blocks is instead fetched in ranges, by package
// transfer.
//
// The submitter's own copy is usually in transit, so a replica first waits for a quarter of a grace
// period and the envelope's transfer time. While earlier copies have been late, it waits for a
// whole grace period. It never waits longer than that for a proposed envelope. If only one or two
// parties hold an envelope, the others fetch it in pairs, so that later pairs have more holders to
// choose from.
//
// On a congested link the submitters' copies lag behind the chain, and fetching them too would
// double the traffic. So while such copies keep arriving, a replica waits for a finalized envelope
// for up to maxLagGracePeriods. It does so only while five peers have sent cosignatures on a larger
// tree than its own, because no checkpoint then waits for it. It cannot verify those cosignatures
// yet, so a faulty submitter and two faulty parties together can add that wait to other submitters'
// requests.
//
// After a catch-up the clients resend their pending envelopes, so a replica first waits two grace
// periods for those copies, and longer while they arrive. It fetches a backlog of at most
// maxDuplicateBytes at once. resend.go has the bounds.
//
// A replica prefers a holder that has been answering, but never excludes one. If a peer lacks the
// envelope, the replica asks the next one at once, and after all of them it backs off. If a peer
// does not answer within two grace periods and the transfer time, the replica asks another. It does so
// sooner if the peer answers a later query, or is silent while another peer answers. A peer
// that was silent, has denied its own acknowledgement or has sent an inadmissible envelope ranks
// lower, and gets one query at a time until it supplies an envelope or reconnects.
//
// Each peer has at most windowBytes of open queries. Finalized envelopes come first, then proposed
// ones, then those with three acknowledgements, and last those of one or two holders. The last two
// kinds may use only a part of the window, so that votes do not wait for their verification. A
// submitter that fills its quota at one party can therefore delay, by a few seconds, other
// envelopes that only that party holds.
//
// # Quotas
//
// A submitter's unapplied envelopes may use as much of a shared budget as remains free, so one
// submitter gets at most half. Governance envelopes, and ceremony envelopes, each count as one
// submitter. Envelopes that peers have acknowledged get more room. Replicas apply their quotas
// independently, so an envelope that one refuses as busy may still be logged through the others.
// A replica fetches an envelope that it has refused for lack of room only once it has that room.
//
// However full the mempool is, three kinds of envelope have room, so that it can neither stop the log
// nor starve a submitter: those of the next finalized block, those that a leader proposes, and those
// of an account below its share. An envelope that has expired by the local clock counts against no
// quota, but stays held until block time passes it. quota.go has the bound of each.
//
// Anybody can wrap one proposal or ceremony message in many envelopes. A replica keeps one of those
// from clients, one from each peer, and those that three parties acknowledge. Of a peer's
// acknowledgements of envelopes that have not arrived, it keeps only the newest.
//
// Any message starts a step of the event loop, and peers and submitters control the length of the
// lists. So no step scans them all: what is known about the pipeline is kept until it changes, and
// every other scan has the budget of scan.go. A submitter that fills its quota can so postpone
// early proposals by about 12 ms. A ready envelope waits for no scan.
package mempool
