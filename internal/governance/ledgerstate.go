package governance

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// maxDecompressedLedgerSize exceeds the encoding of MaxKeys and MaxExceptions keys.
const maxDecompressedLedgerSize = 512 << 20

// LedgerState lets a reader run the ledger's own checks without a replay. Its size depends on the keys and
// submitters, and not on the number of proposals, because it says of only one proposal whether that was applied.
type LedgerState struct {
	// Permissions is the result of Permissions.Compress.
	Permissions []byte `json:"permissions"`
	// Proposal is the digest that the reader has asked about.
	Proposal  []byte `json:"proposal"`
	IsApplied bool   `json:"applied"`
}

// IsApplied reports whether the proposal with digest has taken effect.
func (l *Ledger) IsApplied(digest protocol.Digest) bool { return l.applied[digest] }

// Compress returns a DEFLATE stream of the cluster's identity (2 + n) and the ledger's parts of a snapshot.
func (p Permissions) Compress() []byte {
	var builder cryptobyte.Builder
	builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(p.ledger.membership.GetEpoch(0).MarshalIdentity()) })
	p.ledger.MarshalPermissions(&builder)
	p.ledger.MarshalMemberships(&builder)
	p.ledger.MarshalRules(&builder)
	p.ledger.MarshalNamespaces(&builder)
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestSpeed) // It fails only for an invalid level.
	_, _ = writer.Write(builder.BytesOrPanic())                // A buffer accepts every write.
	_ = writer.Close()
	return compressed.Bytes()
}

// BuildLedger returns a ledger whose keys are all pending, and that knows no spending.
func (s *LedgerState) BuildLedger() (*Ledger, error) {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(s.Permissions)), maxDecompressedLedgerSize))
	if err != nil {
		return nil, fmt.Errorf("decompress the permissions: %w", err)
	}
	input := cryptobyte.String(encoded)
	var identity cryptobyte.String
	input.ReadUint16LengthPrefixed(&identity) // ParseIdentity reports a failure.
	genesis, err := protocol.ParseIdentity(identity)
	if err != nil {
		return nil, err
	}
	ledger, err := ParseLedger(genesis, &input)
	if err != nil {
		return nil, err
	}
	if !ledger.ReadMemberships(&input) || !ledger.ReadRules(&input) || !ledger.ReadNamespaces(&input) || !input.Empty() {
		return nil, errors.New("the permissions are truncated or inconsistent, or have unknown rules")
	}
	if s.IsApplied && len(s.Proposal) == len(protocol.Digest{}) {
		ledger.applied[protocol.Digest(s.Proposal)] = true
	}
	return ledger, nil
}
