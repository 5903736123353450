// Package consensus implements Simplex with a stable, pipelined leader for seven parties, and
// recovery from an old or empty disk, as a deterministic state machine. It performs no I/O, reads
// no clock and starts no goroutine. The host passes messages and the time to a Core, and carries
// out its Output: records to sync, messages to send and finalized blocks.
//
// docs/design/consensus.md has the voting rules with their proofs, and docs/design/recovery.md the
// recovery. This comment describes the timing, which affects latency and never safety. message.go
// and votelog.go have the formats.
//
// # Proposing
//
// Party (t − 1) mod 7 + 1 leads term t. It proposes when it has an envelope, but on average no more
// often than the block interval. Voters limit the rate too, so that a faulty leader cannot outrun
// the stores. The leader proposes an empty block at the start of its term, while a peer recovers,
// and otherwise as a periodic heartbeat. After a stall it splits the backlog into several blocks,
// so that a party which must fetch them applies one while the next arrives.
//
// For each block a party signs 2 votes and verifies 8 of them. From block version 6 on, the leader also
// signs an attestation, which each voter verifies. Certificates travel only when the term changes, and
// to a peer that is behind or has not voted for a finalized block.
//
// # Suspecting the leader
//
// A finalization is due from the moment that an unfinalized envelope is ready, a term begins or the
// heartbeat is due. From then on, the proposal may take one network delay, the notarization two and
// the finalization three, each plus the margin. The party suspects the leader if any step is late.
// So delay, censorship, empty blocks and withheld envelopes are all one fault. It suspects at once
// a leader that is disconnected, proposes an invalid block or two for one view, or says that it does
// not vote while a finalization is due. After an outage, it suspects a leader that was silent for
// minAbsence as soon as four peers vote again.
//
// A full pipeline postpones the deadline of the proposal, unless a small block enters it
// that omits an envelope which is already overdue. The time of that block's arrival does not matter.
//
// A network delay is half the round trip to the fourth-fastest peer, which two faulty parties
// cannot move outside the range of the honest peers. Each peer's round trip is the median of five
// samples.
//
// A party that suspects the leader targets the first of the next three terms whose leader is
// connected, voting and not silent. While a finalization is due, each party sends something every
// keepaliveInterval, so a silent successor is known by then and costs no further timeout. The
// change takes two more network delays. A party that was itself paused restarts its timer.
//
// A leader that stays just inside the timeout is never replaced, and adds about one network delay
// plus the margin to each request.
//
// # The margin
//
// The margin is at least timeoutMargin and one round trip. It rises with the quorum's response
// time, which is how long it takes until four voting peers have each sent a message, and decays
// with marginHalfLife. No timeout expires while the measurement in progress already asks for a
// higher margin, so the onset of a slow quorum ends no term. Two faulty parties can set the response
// time while an honest one does not vote, so that part of the margin ends when a peer starts to vote.
//
// Some delays do not show in the response time, for example if two faulty parties send keepalives
// but no votes, and an honest one is slow. So the margin also doubles from a party's third timeout
// on. Three terms in a row have three different leaders, so that happens only if an honest leader
// was replaced too. margin.go has the details.
//
// # Slow disks
//
// Each probe states how long the sender's votes wait for its vote log, beyond expectedSyncTime. A
// party's sync delay is the fourth-lowest of its voting peers' statements, or its own if that is
// longer. A silent peer counts with the duration of its silence, so two faulty parties cannot raise
// the delay above an honest party's wait or silence. The notarization may take three sync delays
// longer, and the finalization four. The block interval grows too, so that the pipeline does not
// fill. The proposal waits for no disk, so a leader that stops or censors is replaced almost as
// soon on slow disks as on fast ones.
//
// From block version 6 on, a party that grants that time relays the proposals, so that no leader can
// use it. The timeouts then also follow the highest statement of a single party, because a quorum
// needs one slow disk if two faulty parties state fast ones and do not vote. Such a claim may be
// false, so it counts only as far as an own vote has recently waited for its certificate.
// maxClaimedSyncDelay bounds it too, and it does not extend the notarization's timeout for a chain
// that grows without the envelope. relay.go and timeout.go have the rules.
//
// # Faulty submitters
//
// A submitter can give each of its envelopes five holders in such a way that no five parties hold
// them all. The voters must then fetch envelopes that any leader would have had to propose. Every
// party sees this in the acknowledgements, and extends the timeout while it lasts, by at most one
// network delay and maxExtension. A leader that is silent, proposes nothing or proposes an envelope
// with fewer holders gets no extension.
//
// A submitter can also withhold an envelope that the leader has proposed early. A voter cannot tell
// it from one that a faulty leader has made up, so the term can end. The second time, the mempool
// stops that submitter's early proposals for repeatedTermPenalty. So a submitter alone can end two
// terms, which is too few to raise the margin, and then on average one in each such period. With
// two faulty parties it can end more, and the margin then rises up to maxProgressMargin.
//
// # Bounds
//
// A party keeps votes and proposals only for a window of slots around its position, and for the
// first slots of the next three terms. It keeps the first of each kind for each party and view. It
// verifies votes only when five agree, and a certificate only if it is new. After a peer relays an
// invalid signature, it verifies none from that peer for forgeryPenalty. answerRate limits its
// answers to each peer, and it stops voting while blockWindow finalized blocks wait to be stored.
//
// The vote log is replaced by the live state at each start, and whenever it has outgrown that
// state. Notarizations and own votes above the last finalization are all kept, so they grow with
// each term that finalizes nothing.
package consensus
