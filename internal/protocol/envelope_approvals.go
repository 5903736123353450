package protocol

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// approvalsSizeBytes is the size of the field that holds the size of the approvals.
const approvalsSizeBytes = 4

func appendApprovals(data, approvals []byte) []byte {
	return binary.BigEndian.AppendUint32(append(data, approvals...), uint32(len(approvals)))
}

// cutApprovals sets e.Approvals if the version has them, and returns the content before them.
func (e *Envelope) cutApprovals(content []byte) ([]byte, error) {
	if content[0] != approvedEnvelopeVersion {
		return content, nil
	}
	end := len(content) - approvalsSizeBytes
	size := int64(binary.BigEndian.Uint32(content[end:]))
	if size == 0 || size > int64(end-EnvelopeHeaderSize) {
		return nil, errors.New("envelope's approvals are empty or truncated")
	}
	e.Approvals = content[end-int(size) : end]
	return content[:end-int(size)], nil
}

// unpackApprovals returns nil for an envelope version without approvals, and invalidates reader if they are malformed.
func unpackApprovals(reader *textcode.Reader, version byte) []byte {
	if version != approvedEnvelopeVersion {
		return nil
	}
	var approvals []byte
	if size := reader.ReadBytes(approvalsSizeBytes); reader.IsValid() {
		approvals = reader.ReadBytes(uint(min(binary.BigEndian.Uint32(size), MaxEnvelopeSize)))
	}
	if len(approvals) == 0 {
		reader.Invalidate()
	}
	return approvals
}

// AddApprovals appends a section of package approval to a KindRequests envelope, unless it is empty. Only Sign
// may follow. The section must fit the envelope, and the caller must know that block version 5 is active.
func (b *EnvelopeBuilder) AddApprovals(section []byte) {
	if len(section) == 0 {
		return
	}
	b.version, b.data = approvedEnvelopeVersion, appendApprovals(b.data, section)
	if size := len(b.data) + ed25519.SignatureSize; size > MaxEnvelopeSize {
		panic(fmt.Sprintf("protocol: approvals of %d bytes extend an envelope to %d bytes", len(section), size))
	}
}
