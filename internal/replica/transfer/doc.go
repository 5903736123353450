// Package transfer moves stored data between parties: the headers and envelopes of finalized blocks
// for a replica that is behind, snapshots, and the records that a store lacks or finds corrupt. All
// of them share the store lane, one request scheduler, one server and one budget. No peer is
// trusted.
//
// With two parties down the service needs all five others, so a party that returns must catch up
// within seconds. The connections therefore stay open, also through a pause of the requester, and a
// catch-up starts without handshakes.
//
// # Catching up
//
//  1. The replica asks three peers at once for the next blocks without their envelopes, and takes
//     the first response that it can prove. The responses double from firstHeaderBytes on. A
//     finalization proves its block and all ancestors, and the replica verifies one in every
//     certificateInterval blocks. In an ended epoch it instead follows the parent digests down from
//     the switch block.
//  2. The mempool cuts the missing envelopes into ranges, so that several peers share a large
//     block. A peer answers with the frames that it has stored. The replica checks each frame's
//     decoded size against the header before it decodes the frame, and then its digest.
//  3. An envelope of a finalized block may be in two spools and in no store. So the mempool fetches
//     by digest a range that four peers lack.
//  4. Once the replica has requested its last range, clients send it their unordered envelopes
//     again.
//
// The window of open ranges is minRangeWindow, plus the ranges that arrive in two round trips and
// the hosts' delay at the recent rate, plus those that the replica is processing. The probes at the start
// of a catch-up measure that delay. So the window grows until the link delays the responses, and
// the link gets a short queue. Envelopes are never compressed together, because the size would
// tell one submitter about another's messages.
//
// # Blocks or a snapshot
//
// A catch-up runs at the speed of the link, and a payout's frame is about as large as the log entry
// that a snapshot needs instead. So a replica takes a snapshot in only five cases:
//
//   - Four peers lack a block that it needs.
//   - The snapshot is RetainedBlockCount blocks ahead, so the peers may have archived the blocks.
//   - The snapshot is maxReplayEntryDistance entries ahead. The party then counts before it has
//     fetched them.
//   - By their headers, the blocks up to the snapshot have minSavedBytes more than maxReplayBytes for
//     each entry. Large messages cause that, and so do retries, lookups and refusals.
//   - The replica is not a member yet, and the snapshot is minSnapshotEntryDistance entries ahead.
//
// # Choosing peers
//
// A request goes to the peer with the lowest product of its open requests and its latency. A peer's
// latency counts as at least the age of its oldest open request, and an empty request to each idle
// peer finds the stopped ones in the first round trip. Peers are ranked and never excluded: each
// estimate decays towards defaultLatency, so every peer is tried again.
//
// A request is hedged, which means that the next peer gets it too, if its peer falls silent or
// takes maxAgeFactor times the third-lowest estimate. Congestion of the own link raises that
// estimate, and two faulty peers cannot. While it is below defaultLatency, the first two peers of a
// range share one transfer time at slowLinkRate. A peer that lacks the data says so, and data counts as
// unavailable only after four peers have answered. A peer that must read its archive answers
// "pending" at once, so that its bucket delays no later request.
//
// A peer that sends false data ranks last, and is named in the replica's log. An old block that is
// not the parent of the stored child counts as false only if that child is authenticated. Otherwise
// the child itself may be mismatched, and the peer counts as lacking the block.
//
// # The budget
//
// A replica divides one rate equally among the requesters that it serves, including their queries
// by digest. The rate falls while the round trips of consensus are congestionDelay above their
// recent minimum, and otherwise grows exponentially while it is the limit. It is never below
// minRate, which live traffic leaves free on a link of the required size, and that floor grows with
// the load.
//
// The limit is lifted for a requester that the quorum needs, which is the case if two other parties
// are unreachable, silent or not voting. If one or both of those are requesting data too, the
// requester gets the whole rate or half of it, so that faulty requesters do not displace it. With
// three such parties there is no limit.
//
// So two faulty parties cannot exempt themselves while five honest ones run. If an honest party is
// away too, a faulty requester can be exempt and fill the link. A server cannot tell it from an
// honest party that the quorum needs, and with four honest parties no latency is promised.
//
// Whatever the rate, minCost bounds the number of answers to a limited requester, and
// readsPerSentByte the reads that it causes. Each key has one connection, on which one request is
// served at a time. The pending members share one part of the rate.
package transfer
