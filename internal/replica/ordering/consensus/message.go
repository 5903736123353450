package consensus

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
)

// MaxMessageSize bounds every encoded message and vote log record.
const MaxMessageSize = 64 << 10

// An encoded message is version (1), type (1) and the fields in their order,
// with big-endian integers.
const (
	messageVersion = 1
	// unsignedVersion exists only for a Proposal, which then has no signature. Earlier releases
	// ignore it, and wait for the signed one.
	unsignedVersion = 2
	// attestedVersion exists only for a Proposal whose signature is an attestation.
	attestedVersion   = 3
	messageHeaderSize = 2
	voteSize          = maxSubjectSize + 1 + len(Signature{})
	certificateSize   = maxSubjectSize + 1 + protocol.Quorum*len(Signature{})
	probeSize         = (5+protocol.PartyCount)*8 + 2
	querySize         = 32 + 8

	maxReportCertificates = 2
)

const (
	typeVote = iota + 1
	typeProposal
	typeCertificate
	typeProbe
	typeQuery
	typeReport
	typeBackfillRequest
	typeBackfillBlock
)

// Message is a *Vote, *Proposal, *Certificate, *Probe, *Query, *Report,
// *BackfillRequest or *BackfillBlock.
type Message interface {
	// Marshal returns the canonical encoding.
	Marshal() []byte
	readFields(input *cryptobyte.String) bool
}

// Proposal is a leader's block. The leader sends it at once without a vote, and again with its
// Notarize vote once that is durable. From block version 6 on, the first copy has an attestation.
type Proposal struct {
	// Signature is the leader's vote, its attestation, or zero.
	Signature Signature
	// IsAttested is true if Signature is an attestation, which only proves who proposed Block.
	IsAttested bool
	Block      *protocol.Block
}

// IsSigned reports whether the proposal is also the leader's vote.
func (p *Proposal) IsSigned() bool { return !p.IsAttested && p.Signature != Signature{} }

// Probe is a party's periodic, unsigned description of itself. It affects
// only timing.
type Probe struct {
	CertifiedView uint64
	FinalizedView uint64
	// DurableView is the view of the highest finalization in the sender's vote log.
	DurableView uint64
	// TargetTerm is the later term that the sender asks for, or zero.
	TargetTerm uint64
	// TimestampUS is the sender's clock.
	TimestampUS uint64
	// EchoesUS holds, at index i-1, the last TimestampUS received from party i
	// plus the time since its arrival, or zero. The sender's own index has the time by
	// which its vote log delays a vote. Earlier releases send zero there, and do not read it.
	EchoesUS [protocol.PartyCount]uint64
	// Voting is false while the sender recovers or catches up.
	Voting bool
	// Overdue is true if the sender has waited too long for a finalization.
	Overdue bool
}

// Query asks for a Report. A party sends it at every start.
type Query struct {
	Challenge [32]byte
	// Sequence numbers the queries that carry the same Challenge, from 1.
	Sequence uint64
}

// Report answers a Query.
type Report struct {
	Query
	// Incarnation is the sender's own challenge, which changes when it restarts.
	Incarnation [32]byte
	// Certificates are the sender's highest finalization and highest certificate.
	Certificates []*Certificate
	// Votes are the recipient's latest votes of each kind that the sender holds.
	Votes []*Vote
}

// BackfillRequest asks for a block with its ancestors.
type BackfillRequest struct {
	Digest protocol.Digest
	// AboveView excludes the blocks of this and earlier views.
	AboveView uint64
}

// BackfillBlock answers a BackfillRequest with one block.
type BackfillBlock struct {
	Block *protocol.Block
}

// ParseMessage decodes a message without verifying any signature. The result
// does not alias data.
func ParseMessage(data []byte) (Message, error) {
	if len(data) < messageHeaderSize || len(data) > MaxMessageSize {
		return nil, fmt.Errorf("consensus message has %d bytes, expected %d to %d", len(data), messageHeaderSize, MaxMessageSize)
	}
	input := cryptobyte.String(data[messageHeaderSize:])
	if data[0] == unsignedVersion && data[1] == typeProposal {
		block, err := protocol.ParseBlock(input)
		if err != nil {
			return nil, fmt.Errorf("unsigned proposal: %w", err)
		}
		return &Proposal{Block: block}, nil
	}
	isAttested := data[0] == attestedVersion && data[1] == typeProposal
	if data[0] != messageVersion && !isAttested {
		return nil, fmt.Errorf("consensus message has version %d, expected %d", data[0], messageVersion)
	}
	var message Message
	switch data[1] {
	case typeVote:
		message = new(Vote)
	case typeProposal:
		message = &Proposal{IsAttested: isAttested}
	case typeCertificate:
		message = new(Certificate)
	case typeProbe:
		message = new(Probe)
	case typeQuery:
		message = new(Query)
	case typeReport:
		message = new(Report)
	case typeBackfillRequest:
		message = new(BackfillRequest)
	case typeBackfillBlock:
		message = new(BackfillBlock)
	default:
		return nil, fmt.Errorf("consensus message has unknown type %d", data[1])
	}
	if !message.readFields(&input) || !input.Empty() {
		return nil, fmt.Errorf("consensus message of type %d and %d bytes is malformed", data[1], len(data))
	}
	return message, nil
}

func startMessage(messageType byte, fieldsSize int) []byte {
	return append(make([]byte, 0, messageHeaderSize+fieldsSize), messageVersion, messageType)
}

func appendBool(data []byte, value bool) []byte {
	if value {
		return append(data, 1)
	}
	return append(data, 0)
}

func readBool(input *cryptobyte.String, value *bool) bool {
	var encoded uint8
	ok := input.ReadUint8(&encoded)
	*value = encoded == 1
	return ok && encoded <= 1
}

func readPartySet(input *cryptobyte.String, set *protocol.PartySet) bool {
	return input.ReadUint8((*uint8)(set)) && *set&^protocol.AllParties == 0
}

func readSubject(input *cryptobyte.String, s *Subject) bool {
	if !input.ReadUint8((*uint8)(&s.Kind)) || !input.ReadUint64(&s.View) || !input.CopyBytes(s.Digest[:]) {
		return false
	}
	if s.Kind == Nullify {
		return input.ReadUint64(&s.ParentView) && s.ParentView < s.View && GetSlot(s.View) == 0
	}
	return s.Kind < voteKindCount && GetSlot(s.View) > 0
}

// readBlock consumes the rest of input.
func readBlock(input *cryptobyte.String, block **protocol.Block) bool {
	var err error
	*block, err = protocol.ParseBlock(*input)
	*input = nil
	return err == nil
}

// Marshal implements Message.
func (v *Vote) Marshal() []byte { return v.appendFields(startMessage(typeVote, voteSize)) }

func (v *Vote) appendFields(data []byte) []byte {
	return append(append(v.appendTo(data), byte(v.Signer)), v.Signature[:]...)
}

func (v *Vote) readFields(input *cryptobyte.String) bool {
	return readSubject(input, &v.Subject) && input.ReadUint8((*uint8)(&v.Signer)) && v.Signer.IsValid() && input.CopyBytes(v.Signature[:])
}

// Marshal implements Message.
func (c *Certificate) Marshal() []byte {
	return c.appendFields(startMessage(typeCertificate, certificateSize))
}

func (c *Certificate) appendFields(data []byte) []byte {
	data = append(c.appendTo(data), byte(c.Signers))
	for i := range c.Signatures {
		data = append(data, c.Signatures[i][:]...)
	}
	return data
}

func (c *Certificate) readFields(input *cryptobyte.String) bool {
	ok := readSubject(input, &c.Subject) && readPartySet(input, &c.Signers) && c.Signers.Count() == protocol.Quorum
	for i := range c.Signatures {
		ok = ok && input.CopyBytes(c.Signatures[i][:])
	}
	return ok
}

// Marshal implements Message.
func (p *Proposal) Marshal() []byte {
	block := p.Block.Marshal()
	if p.Signature == (Signature{}) {
		return append([]byte{unsignedVersion, typeProposal}, block...)
	}
	data := startMessage(typeProposal, len(p.Signature)+len(block))
	if p.IsAttested {
		data[0] = attestedVersion
	}
	return append(append(data, p.Signature[:]...), block...)
}

func (p *Proposal) readFields(input *cryptobyte.String) bool {
	return input.CopyBytes(p.Signature[:]) && p.Signature != Signature{} && readBlock(input, &p.Block)
}

// Marshal implements Message.
func (p *Probe) Marshal() []byte {
	data := binary.BigEndian.AppendUint64(startMessage(typeProbe, probeSize), p.CertifiedView)
	data = binary.BigEndian.AppendUint64(data, p.FinalizedView)
	data = binary.BigEndian.AppendUint64(data, p.DurableView)
	data = binary.BigEndian.AppendUint64(data, p.TargetTerm)
	data = binary.BigEndian.AppendUint64(data, p.TimestampUS)
	for _, echo := range p.EchoesUS {
		data = binary.BigEndian.AppendUint64(data, echo)
	}
	return appendBool(appendBool(data, p.Voting), p.Overdue)
}

func (p *Probe) readFields(input *cryptobyte.String) bool {
	ok := input.ReadUint64(&p.CertifiedView) && input.ReadUint64(&p.FinalizedView) && input.ReadUint64(&p.DurableView) &&
		input.ReadUint64(&p.TargetTerm) && input.ReadUint64(&p.TimestampUS)
	for i := range p.EchoesUS {
		ok = ok && input.ReadUint64(&p.EchoesUS[i])
	}
	return ok && readBool(input, &p.Voting) && readBool(input, &p.Overdue)
}

// Marshal implements Message.
func (q *Query) Marshal() []byte { return q.appendFields(startMessage(typeQuery, querySize)) }

func (q *Query) appendFields(data []byte) []byte {
	return binary.BigEndian.AppendUint64(append(data, q.Challenge[:]...), q.Sequence)
}

func (q *Query) readFields(input *cryptobyte.String) bool {
	return input.CopyBytes(q.Challenge[:]) && input.ReadUint64(&q.Sequence)
}

// Marshal implements Message. A count (1) precedes each list.
func (r *Report) Marshal() []byte {
	data := startMessage(typeReport, querySize+len(r.Incarnation)+2+len(r.Certificates)*certificateSize+len(r.Votes)*voteSize)
	data = append(append(r.appendFields(data), r.Incarnation[:]...), byte(len(r.Certificates)))
	for _, certificate := range r.Certificates {
		data = certificate.appendFields(data)
	}
	data = append(data, byte(len(r.Votes)))
	for _, vote := range r.Votes {
		data = vote.appendFields(data)
	}
	return data
}

func (r *Report) readFields(input *cryptobyte.String) bool {
	var count uint8
	if !r.Query.readFields(input) || !input.CopyBytes(r.Incarnation[:]) || !input.ReadUint8(&count) || count > maxReportCertificates {
		return false
	}
	for range count {
		certificate := new(Certificate)
		if !certificate.readFields(input) {
			return false
		}
		r.Certificates = append(r.Certificates, certificate)
	}
	if !input.ReadUint8(&count) || count > voteKindCount {
		return false
	}
	for range count {
		vote := new(Vote)
		if !vote.readFields(input) {
			return false
		}
		r.Votes = append(r.Votes, vote)
	}
	return true
}

// Marshal implements Message.
func (r *BackfillRequest) Marshal() []byte {
	data := append(startMessage(typeBackfillRequest, len(r.Digest)+8), r.Digest[:]...)
	return binary.BigEndian.AppendUint64(data, r.AboveView)
}

func (r *BackfillRequest) readFields(input *cryptobyte.String) bool {
	return input.CopyBytes(r.Digest[:]) && input.ReadUint64(&r.AboveView)
}

// Marshal implements Message.
func (b *BackfillBlock) Marshal() []byte {
	block := b.Block.Marshal()
	return append(startMessage(typeBackfillBlock, len(block)), block...)
}

func (b *BackfillBlock) readFields(input *cryptobyte.String) bool { return readBlock(input, &b.Block) }
