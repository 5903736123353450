package wire

// Limits of the signing protocol, which coordinators, relays and signers share.
const (
	// BaseSigningItems is the number of positions in a Job that every pool serves, and the
	// largest number of nonces in a NonceCommitments.
	BaseSigningItems = 256
	// MaxSigningItems is the largest number of positions in a Job for a pool that announces it.
	MaxSigningItems = 1024
	// MaxReadItems is the largest number of positions in a Job of KIND_READ.
	MaxReadItems = 128
	// A Job's frame holds BaseJobMessages messages of any size. Under block version 5
	// a Job may have MaxJobMessages, if they take no more bytes than those.
	BaseJobMessages = 64
	MaxJobMessages  = 512
	// MaxQueriedKeys is the largest number of key IDs in a KeyQuery.
	MaxQueriedKeys = 2048
	// MaxPoolDepth bounds the depth that a connection may request, and the unused
	// nonces of one pool.
	MaxPoolDepth = 16384
	// MaxPartySigners is the largest number of signers that serve one party.
	MaxPartySigners = 16
	// MaxOpenJobBytes bounds the size of the unanswered jobs at one signer.
	MaxOpenJobBytes = 96 << 20
)

// CountNonces returns the number of nonces that the job consumes.
func (j *Job) CountNonces() int {
	switch j.GetKind() {
	case Job_KIND_PAYOUTS:
		return len(j.Positions)
	case Job_KIND_CHECKPOINT:
		return 1
	default:
		return 0
	}
}
