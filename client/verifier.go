package client

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// verifier expands a coordinator's answer into receipts that receipt.Verifier
// accepts, sharing the cost of the checkpoint, the proof and the signatures.
type verifier struct {
	checkpoints *cosign.NoteVerifier
	signatures  *frost.Verifier
}

func newVerifier(genesis *protocol.Genesis, policy *receipt.Policy) *verifier {
	return &verifier{checkpoints: cosign.NewNoteVerifier(genesis, policy), signatures: frost.NewVerifier()}
}

// checkPositions checks that results answers only the ascending positions in
// asked, each at most once, and has only refusals that apply to the operation.
func checkPositions(asked []uint32, results *wire.Results, isLookup bool) error {
	isAnswered := make([]bool, len(asked))
	markAnswered := func(position uint32) error {
		i, found := slices.BinarySearch(asked, position)
		if !found || isAnswered[i] {
			return fmt.Errorf("position %d is repeated or was not requested", position)
		}
		isAnswered[i] = true
		return nil
	}
	for _, position := range results.Positions {
		if err := markAnswered(position); err != nil {
			return err
		}
	}
	for _, received := range results.Refusals {
		if err := markAnswered(received.Position); err != nil {
			return err
		}
		if code, found := refusalCodes[received.Code]; !found || (code == CodeNotFound && !isLookup) {
			return fmt.Errorf("position %d has unexpected refusal code %s", received.Position, received.Code)
		}
	}
	return nil
}

// verifyReceipts returns one receipt for each of results.Positions, or an error
// if any is invalid. A request without a message accepts the logged one, and
// likewise for the key. The receipts alias requests and results.
func (v *verifier) verifyReceipts(requests []Request, results *wire.Results) ([]receipt.Receipt, error) {
	count := len(results.GetPositions())
	if count == 0 {
		return nil, nil
	}
	if len(results.Indexes) != count || len(results.Entries) != count ||
		len(results.Salts) != count*protocol.SaltSize || len(results.Signatures) != count*frost.SignatureSize {
		return nil, fmt.Errorf("results has %d positions, but %d indexes, %d entries, %d salt bytes and %d signature bytes",
			count, len(results.Indexes), len(results.Entries), len(results.Salts), len(results.Signatures))
	}
	receipts := make([]receipt.Receipt, count)
	signed := make([]frost.SignedMessage, count)
	for i, position := range results.Positions {
		if int64(position) >= int64(len(requests)) {
			return nil, fmt.Errorf("position %d is outside the %d requests", position, len(requests))
		}
		entry, err := receipt.ParseRequestEntry(results.Entries[i])
		if err != nil {
			return nil, fmt.Errorf("position %d: %w", position, err)
		}
		request := requests[position]
		if request.Message == nil {
			request.KeyID, request.Message = cmp.Or(request.KeyID, string(entry.KeyID)), results.Message
		}
		salt := slices.Clip(results.Salts[i*protocol.SaltSize:][:protocol.SaltSize])
		if string(entry.RequestID) != request.RequestID || string(entry.KeyID) != request.KeyID ||
			entry.Commitment != receipt.ComputeCommitment(salt, request.Message) {
			return nil, fmt.Errorf("entry of position %d does not match the request ID, key ID, salt and message", position)
		}
		signature := results.Signatures[i*frost.SignatureSize:][:frost.SignatureSize]
		signed[i] = frost.SignedMessage{PublicKey: entry.PublicKey, Message: request.Message, Signature: signature}
		receipts[i] = receipt.Receipt{
			RequestID: request.RequestID,
			KeyID:     request.KeyID,
			Message:   request.Message,
			Salt:      salt,
			Signature: slices.Clip(signature[:ed25519.SignatureSize]),
			Entry:     results.Entries[i],
			Proof:     receipt.Proof{Index: results.Indexes[i]},
		}
	}
	// Inclusion comes first, so that only logged keys reach the key cache.
	if err := v.verifyInclusion(receipts, results); err != nil {
		return nil, err
	}
	if !v.signatures.VerifyBatch(signed) {
		return nil, errors.New("a signature is invalid")
	}
	return receipts, nil
}

// verifyCancellation returns the cancellation of requestID that results proves.
func (v *verifier) verifyCancellation(requestID string, results *wire.Results) (*receipt.Cancellation, error) {
	if len(results.Indexes) != 1 || len(results.Entries) != 1 {
		return nil, fmt.Errorf("results has %d indexes and %d entries, expected 1", len(results.Indexes), len(results.Entries))
	}
	proven := []receipt.Receipt{{Entry: results.Entries[0], Proof: receipt.Proof{Index: results.Indexes[0]}}}
	if err := v.verifyInclusion(proven, results); err != nil {
		return nil, err
	}
	cancellation := &receipt.Cancellation{RequestID: requestID, Entry: proven[0].Entry, Proof: proven[0].Proof}
	if err := cancellation.CheckEntry(); err != nil {
		return nil, err
	}
	return cancellation, nil
}

// verifyInclusion verifies the checkpoint and the multiproof, and sets each
// receipt's inclusion proof.
func (v *verifier) verifyInclusion(receipts []receipt.Receipt, results *wire.Results) error {
	note, err := v.checkpoints.BuildNote(results.Checkpoint, time.Now())
	if err != nil {
		return err
	}
	sorted := make([]*receipt.Receipt, len(receipts))
	for i := range receipts {
		sorted[i] = &receipts[i]
	}
	slices.SortFunc(sorted, func(a, b *receipt.Receipt) int { return cmp.Compare(a.Proof.Index, b.Proof.Index) })
	indexes := make([]uint64, 0, len(sorted))
	leafHashes := make([][32]byte, 0, len(sorted))
	for i, current := range sorted {
		if i == 0 || current.Proof.Index != sorted[i-1].Proof.Index {
			indexes, leafHashes = append(indexes, current.Proof.Index), append(leafHashes, receipt.HashLeaf(current.Entry))
		} else if string(current.Entry) != string(sorted[i-1].Entry) {
			return fmt.Errorf("index %d has two different entries", current.Proof.Index)
		}
	}
	tree, err := multiproof.Verify(indexes, leafHashes, results.Checkpoint.Size, results.Proof, [32]byte(results.Checkpoint.Root))
	if err != nil {
		return err
	}
	leaf := 0
	for _, current := range sorted {
		if indexes[leaf] != current.Proof.Index {
			leaf++
		}
		current.Proof.Hashes, current.Proof.Checkpoint = tree.GetInclusionProof(leaf), note
	}
	return nil
}
