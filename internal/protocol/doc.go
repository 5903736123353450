// Package protocol defines the cluster's fixed parameters and the canonical encodings that are
// hashed or signed: genesis, envelopes and blocks. Integers are big-endian. Below, a number in
// parentheses is a size in bytes, and (1 + n) is a length byte followed by that many bytes.
//
// # Envelopes
//
// An envelope is the unit of dissemination and ordering. It has at most 2 MiB, and a block has at
// most 1,024 envelopes and 4 MiB. An envelope is applied at most once, even if all its requests are
// refused. Its bytes, which its digest covers, are these fields:
//
//   - version (1): 1 to 4 for requests, and 1 for the other kinds.
//   - kind (1): 1 for requests, 2 for a governance proposal, 3 for a ceremony message, 4 for
//     cancellations, 5 for lookups, 6 for a query of spending limits, and from block version 5 on 7
//     for the creation of derived keys.
//   - not_after_ms (8): the last block time at which the envelope may be applied. It is at most
//     30 s after the time of the block.
//   - submitter_id (1 + n). Kinds 2 and 3 have neither this field nor the following ones.
//   - seed (32): random, and only from version 2 on.
//   - nonce (16): random, and not in kind 1.
//   - 1 to 2,048 requests, each with request_id (1 + n), key_id (1 + n) and salt ‖ message (2 + n).
//     A cancellation ends after key_id, a lookup has only request_id, and a creation has only
//     key_id. A query has one key_id.
//   - approvals, only in version 4: the section that package approval defines, and then its size
//     (4).
//   - signature (64): the submitter's, over the cluster ID and the SHA-256 hash of all earlier
//     bytes. From version 3 on, each salt and message is replaced by its SHA-256 commitment before
//     that hash.
//
// From version 2 on, the salt of request i must be block i of the AES-256-CTR keystream under the
// seed, with the counter starting at 0. Only the submitter and the parties see the seed, so the
// salt in one receipt reveals nothing about another.
//
// The SDK uses versions 3 and 4 once three parties report that block version 5 is active. A replica
// accepts them only after it has applied that activation, or for a finalized block, whatever its
// peers acknowledge. So no file has one while a party can still go back to the previous release.
//
// # Frames
//
// Links and disks carry an envelope's frame. For an envelope of requests the frame is a packed form
// of its bytes, unless packing saves nothing. Any other frame is the bytes themselves. A packed
// frame has these fields:
//
//   - version (1): 0x82 for an envelope of version 3 or 4, and otherwise 0x81.
//   - The size of the envelope's bytes (4), and the number of its requests (2).
//   - The envelope's bytes before its first request (1 + n), and its signature (64).
//   - The approvals (4 + n), only for an envelope of version 4.
//   - The requests, as a stream of bits that fills each byte from its lowest bit. Bytes within the
//     stream start at a byte boundary, and text has the codes of package textcode.
//
// A request starts with its request ID and key ID. Each is the length of the prefix that it shares
// with the previous request's (7 bits), and the rest as text. The salt follows only in an envelope
// of version 1. A payout message is then a 1, four bits for the optional members that are present,
// and each member except key_id, request_id and type as text. Any other message is a 0, its size
// (15 bits) and its bytes.
//
// In a frame of version 0x82, each message starts with one more bit. After a 0 it is encoded as
// above. After a 1 it is a private payout: two bits for pay_by and replaces, and then its members
// as above, but with the 32 bits of blinding_id and the 256 bits of instruction_hash.
//
// Frames have three properties:
//
//   - A frame cannot be padded. It is a function of the bytes, and a replica accepts no other
//     packing, so all parties store the same frame. A replica also accepts the bytes themselves,
//     and packs them.
//   - Decoding is bounded. A frame states its decoded size, which is at most 90 times its own, and
//     decoding stops there. Quotas and block limits count decoded sizes. Only a submitter or a
//     party may send a packed frame.
//   - Its size reveals no common text. With a general compressor, a caller who chooses one payout's
//     text and sees packet sizes could test whether another payout has the same text. Here only the
//     IDs, which the log publishes, refer to another request. The size still depends on each
//     field's length and letters, so it can rule out a guess at a payout that is alone in its
//     envelope.
package protocol
