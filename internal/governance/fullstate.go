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

// maxDecompressedStateSize exceeds the encoding of MaxKeys and MaxExceptions keys.
const maxDecompressedStateSize = 512 << 20

// FullState lets a reader run the state's own checks without a replay. Its size depends on the keys and
// submitters, and not on the number of proposals, because it says of only one proposal whether that was applied.
type FullState struct {
	// Permissions is the result of Permissions.Compress.
	Permissions []byte `json:"permissions"`
	// Proposal is the digest that the reader has asked about.
	Proposal  []byte `json:"proposal"`
	IsApplied bool   `json:"applied"`
}

// IsApplied reports whether the proposal with digest has taken effect.
func (s *State) IsApplied(digest protocol.Digest) bool { return s.applied[digest] }

// Compress returns a DEFLATE stream of the cluster's identity (2 + n) and the state's parts of a snapshot.
func (p Permissions) Compress() []byte {
	var builder cryptobyte.Builder
	builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(p.state.membership.MarshalGenesisIdentity()) })
	p.state.MarshalPermissions(&builder)
	p.state.MarshalMemberships(&builder)
	p.state.MarshalRules(&builder)
	p.state.MarshalNamespaces(&builder)
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestSpeed) // It fails only for an invalid level.
	_, _ = writer.Write(builder.BytesOrPanic())                // A buffer accepts every write.
	_ = writer.Close()
	return compressed.Bytes()
}

// BuildState returns a state whose keys are all pending, and that knows no spending.
func (s *FullState) BuildState() (*State, error) {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(s.Permissions)), maxDecompressedStateSize))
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
	state, err := ParseState(genesis, &input)
	if err != nil {
		return nil, err
	}
	if !state.ReadMemberships(&input) || !state.ReadRules(&input) || !state.ReadNamespaces(&input) || !input.Empty() {
		return nil, errors.New("the permissions are truncated or inconsistent, or have unknown rules")
	}
	if s.IsApplied && len(s.Proposal) == len(protocol.Digest{}) {
		state.applied[protocol.Digest(s.Proposal)] = true
	}
	return state, nil
}
