// Package relay is the part of a replica that joins coordinators to the party's signers. It gives
// each coordinator connection one nonce pool at each signer, and feeds ceremony entries to the
// signers. It sees no secret, and a signer trusts nothing that it sends.
//
// # A job
//
// A job asks the party for its shares of some requests of an open submission, or for its share of
// the log key's signature. No job names a log index, so only a finalized outcome gives access to an
// entry. A signing package does not depend on the log, so most of the work happens while the
// envelope is ordered:
//
//  1. When the job arrives, the relay adds the keys and messages from the envelope. The signer
//     takes the nonces from their pool, checks the package, and computes everything but the shares.
//  2. When the block is applied, the relay reads the entries and their salts, and builds their
//     proof.
//  3. When the checkpoint has five cosignatures, the relay sends all that to the signer as the
//     job's evidence. The signer runs the gate and returns the shares.
//  4. The relay sends the shares to the coordinator, together with the evidence.
//
// The evidence omits refused requests, whose nonces are erased unused. A job for a lookup, or for a
// key that the submitter is not granted yet, reaches the signer only after the outcome. A job is
// refused as soon as its submission ends, all its requests are refused, or the signer rejects it.
//
// # The checkpoint of a receipt
//
// All five members of a log key session must sign the same checkpoint, but the SDK sends its jobs
// before that checkpoint exists. So the members follow a rule: they sign the tree head at the end
// of the submission's block.
//
// Faulty parties can make a later head reach five cosignatures first. The relay then waits one more
// round trip for the submission's own head. If that still lacks them, the relay uses the later
// checkpoint for the payouts, and refuses the log key job. The SDK then starts a session that names
// the later checkpoint.
//
// Another party coordinates sessions only for the checkpoints that it publishes, so its jobs and
// pools are limited to maxPeerJobRate.
package relay
