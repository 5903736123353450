package wire

// Limits of the signing protocol, which coordinators, relays and signers share.
const (
	// MaxSigningItems is the largest number of indexes in a SigningRequest.
	MaxSigningItems = 128
	// MaxSigningRequestSize bounds an encoded SigningRequest, in bytes.
	MaxSigningRequestSize = 256 << 10
	// PoolCapacity bounds the span from a pool's oldest unused sequence number
	// to its newest.
	PoolCapacity = 4096
	// MaxPoolJobs and MaxPoolJobBytes bound the unanswered jobs of one
	// coordinator at one signer. Seven times MaxPoolJobBytes fits the send queue
	// of the signer's connection.
	MaxPoolJobs     = 256
	MaxPoolJobBytes = 10 << 20
	// MaxPartySigners is the largest number of signers that serve one party.
	MaxPartySigners = 16
)

// CountNonces returns the number of nonces that the request consumes.
func (r *SigningRequest) CountNonces() int { return max(1, len(r.GetIndexes())) }
