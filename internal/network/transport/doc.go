// Package transport carries messages over mutually authenticated TLS 1.3 connections. The Ed25519
// keys are pinned in the current membership or, for a submitter, in the log. The handshake names
// the epoch.
//
// # Lanes
//
// A replica has one listener, and the ALPN protocol custody-LANE/4 selects a lane. Each lane has
// its own connections, so bulk data cannot delay votes. Between replicas there are these lanes:
//
//   - consensus carries proposals, votes, certificates and recovery.
//   - control carries acknowledgements, queries for envelopes, a joiner's questions and
//     cosignatures.
//   - envelopes carries the answers to those queries.
//   - store carries the data of package transfer, also to a joining party and to an operator.
//   - status carries heartbeats, and signing the log key's sessions for published checkpoints.
//
// The signer lane joins a signer to its replica, the client lane serves the SDK and operators, and
// the epochs lane serves the epoch proofs to anybody. Each lane limits the size of a frame, and the
// memory that decoding may add. Handshakes in progress are limited too: a further one displaces the
// oldest of the address that has the most. A connection of the client or epochs lane counts as a
// handshake until its handler admits it, and a key keeps only its newest connections of another lane.
// Both ends also offer versions 2 and 3 of a lane, only so
// that the error can name both versions.
//
// # Frames and chunks
//
// A frame is a 4-byte big-endian length and a message from proto/, except that consensus messages
// and envelopes have their own encodings. The lengths 0xffffffff (keepalive) and 0xfffffffe
// (striping) are markers without content.
//
// A connection delivers frames in order, or ends. The SDK's envelopes are the two exceptions:
//
//   - An urgent frame, the envelope of small calls, overtakes queued frames. Jobs and pings must still
//     advance while those saturate the link, so they get at least 1/urgentShareDivisor of the urgent bytes.
//   - A bulk frame, the envelope of a large call, is overtaken by all others except its own jobs and release.
//
// An envelope that nobody waits for any longer is dropped from the queue. The jobs of a dropped
// bulk frame lose their content, but are still sent, so that the party erases their nonces.
//
// A deferred frame waits for a stated time, unless another frame is sent first. A packet costs far
// more CPU time than a small frame, so the frames of one envelope share as few as they can.
//
// The frames form one byte stream, which is cut into chunks. A chunk is a 4-byte sequence number, a
// 4-byte length and the payload. One without payload is a probe.
//
// # Stripes
//
// Under packet loss, one TCP connection with Linux's default congestion control carries far less
// than a replica needs. So a connection consists of several, its stripes, and a chunk may travel on
// any of them. That needs neither root nor a changed kernel setting, although each socket selects
// BBR if the kernel allows it.
//
//  1. The dialer opens the first stripe with the lane's protocol, and the connection is usable at
//     once.
//  2. The listener sends the striping marker, unless the peer is on the local network or limited to
//     one socket.
//  3. The dialer opens further stripes in proportion to the round trip, with the protocol
//     custody-stripe/4, the same key, and a 32-byte token from the first stripe's TLS exporter. The
//     listener confirms each with a probe, which has the number refusalSequence if its SocketBudget
//     has no room.
//
// Each stripe costs a handshake, so each lane has its own maxStripeCount. Only the listener sees
// all clients, so it paces their markers, and among many clients sends one only to a busy one. The
// more clients have stripes, the fewer it grants to the next (see SocketBudget.grantStripes). The
// failure of a confirmed stripe ends the connection. The round trip is the kernel's measurement, so
// a connection keeps to one stripe on systems other than Linux, and behind a nearby proxy that
// terminates TCP.
//
// # Sending and receiving
//
// The sender fills the stripes in a fixed order, and gives each only what its congestion window can
// send at once. So no chunk waits behind a stripe that a loss has slowed. Beyond a small allowance
// for each stripe, the unacknowledged bytes are at most twice what was recently sent in a round
// trip, because the stripes' slow starts together would overflow the bottleneck's queue. When a
// third of the stripes retransmit at once, the connection counts as congested for congestionMemory,
// and the allowance shrinks.
//
// An idle stripe with unacknowledged payload gets probes, so that TCP detects the loss of its last
// packet without a timeout. The consensus and control lanes send each chunk on two stripes, so one
// lost packet delays no vote or cosignature. The receiver has no reassembly buffer: an early chunk
// stays in its socket, under TCP's flow control.
//
// # Silence and refusals
//
// Each end sends a keepalive every keepaliveInterval, and closes a connection that is silent for
// idleTimeout or whose peer does not read. So a party that returns from a long pause gets new
// connections, which is faster than verifying the votes of the whole pause. The dialer's retry
// delay grows with the length of the outage. Only the store lane's listener keeps a silent
// connection, for as long as the peer's kernel acknowledges the keepalives. A resumed process
// reads nothing more from the closed connections, and starts no handshake with a dialer that has left.
//
// A replica refuses a client beyond its limits with a probe on the first stripe. The upper half of
// its sequence number is the cause: 1 for the submitter's limit of clients, and 2 for the replica's
// sockets. The lower half is the delay before the next dial, in milliseconds. An earlier dialer
// ignores this probe.
package transport
