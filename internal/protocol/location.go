package protocol

// EnvelopeLocation identifies an envelope of a finalized block.
type EnvelopeLocation struct {
	Height   uint64
	Position int
	EnvelopeRef
}
