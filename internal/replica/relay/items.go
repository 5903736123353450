package relay

import (
	"context"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/entrycodec"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

const (
	// messageFetchTimeout bounds the wait of one job for archived messages. The coordinator then asks again.
	// The reads of the store and of its peers continue meanwhile, and they keep the results for a later job.
	// It is below the time after which a coordinator suspects the party.
	messageFetchTimeout = health.ResponseTimeout / 2
	messagesPerFetch    = 256
)

// buildEarlyJob returns what the signer can get before the outcome, or nil if the
// envelope has no messages or a key is not granted in the current state.
func (j *job) buildEarlyJob() *wire.SignerJob {
	request := j.request
	if request.Kind == wire.Job_KIND_CHECKPOINT {
		return &wire.SignerJob{SigningPackage: request.SigningPackage}
	}
	envelope, itemCount := j.submission.envelope, len(request.Positions)
	if request.Kind != wire.Job_KIND_PAYOUTS || envelope.Kind != protocol.KindRequests {
		return nil
	}
	publicKeys := j.config.State.ListGrantedPublicKeys(envelope, request.Positions)
	if publicKeys == nil {
		return nil
	}
	early := &wire.SignerJob{
		SigningPackage: request.SigningPackage, PublicKeys: publicKeys, NonceOffsets: make([]uint32, itemCount), Messages: make([][]byte, itemCount),
	}
	for offset, position := range request.Positions {
		early.NonceOffsets[offset], early.Messages[offset] = uint32(offset), envelope.Requests[position].GetMessage()
	}
	return early
}

// buildLateJob returns a job of only the items in evidence.
func (j *job) buildLateJob(evidence *wire.JobEvidence, messages [][]byte) (*wire.SignerJob, error) {
	late := &wire.SignerJob{NonceOffsets: evidence.NonceOffsets, Messages: messages}
	for i, offset := range evidence.NonceOffsets {
		entry, err := receipt.ParseRequestEntry(evidence.Entries[i])
		if err != nil {
			return nil, fmt.Errorf("entry %d is not a request", evidence.Indexes[i])
		}
		late.PublicKeys = append(late.PublicKeys, entry.PublicKey[:]...)
		late.SigningPackage = append(late.SigningPackage, j.request.SigningPackage[offset*frost.PackageItemSize:][:frost.PackageItemSize]...)
	}
	return late, nil
}

// readEntries adds the positions that the outcome accepts to evidence. It returns
// their messages, unless the signer has them already.
func (j *job) readEntries(evidence *wire.JobEvidence) ([][]byte, error) {
	positions := j.request.Positions
	evidence.NonceOffsets, evidence.Indexes = make([]uint32, 0, len(positions)), make([]uint64, 0, len(positions))
	for offset, position := range positions {
		if index := j.submission.indexes[position]; index != state.Refused {
			evidence.NonceOffsets, evidence.Indexes = append(evidence.NonceOffsets, uint32(offset)), append(evidence.Indexes, index)
		}
	}
	if len(evidence.Indexes) == 0 {
		return nil, errAllRefused
	}
	messages, absentItems, err := j.readLocalEntries(evidence)
	if err != nil || len(absentItems) == 0 {
		return messages, err
	}
	return messages, j.fetchMessages(evidence.Indexes, absentItems, messages)
}

// readLocalEntries also returns the items of evidence whose messages are not on this party's disk.
func (j *job) readLocalEntries(evidence *wire.JobEvidence) (messages [][]byte, absentItems []int, err error) {
	reads := j.coordinator.account.reads
	if reads.Acquire(j.ctx, 1) != nil {
		return nil, nil, context.Cause(j.ctx)
	}
	defer reads.Release(1)

	entries, err := j.config.Store.ReadSaltedEntries(evidence.Indexes)
	if err != nil {
		return nil, nil, fmt.Errorf("read entries: %w", err)
	}
	evidence.Entries, evidence.Salts = make([][]byte, len(entries)), make([]byte, len(entries)*protocol.SaltSize)
	for i, salted := range entries {
		evidence.Entries[i] = salted.Entry
		copy(evidence.Salts[i*protocol.SaltSize:], salted.Salt)
	}
	if evidence.Proof, err = buildProof(j.config.Store, evidence.Indexes, j.submission.treeSize); err != nil {
		return nil, nil, err
	}
	if j.id != 0 {
		return nil, nil, nil
	}
	messages = make([][]byte, len(entries))
	if j.request.Kind != wire.Job_KIND_READ || j.submission.envelope.Kind == protocol.KindRequests {
		for i, offset := range evidence.NonceOffsets {
			messages[i] = j.getMessage(int(offset))
		}
		return messages, nil, nil
	}
	openings, err := j.config.Store.ReadOpenings(evidence.Indexes)
	if err != nil {
		return nil, nil, fmt.Errorf("read messages: %w", err)
	}
	for i, opening := range openings {
		// A cancellation and an activation have no salt, and no message.
		if opening == nil && len(entries[i].Salt) > 0 {
			absentItems = append(absentItems, i)
		} else if messages[i], err = j.reserveMessage(opening); err != nil {
			return nil, nil, err
		}
	}
	return messages, absentItems, nil
}

// reserveMessage returns the message in opening, which may be nil, and charges the job for it.
func (j *job) reserveMessage(opening []byte) ([]byte, error) {
	if len(opening) < protocol.SaltSize {
		return nil, nil
	}
	message := opening[protocol.SaltSize:]
	return message, j.reserveBytes(computeItemCost(message) - minItemCost)
}

// fetchMessages sets those of the absent messages that the archive or a peer supplies in time. It holds
// no permit of the coordinator's account, so a slow archive delays no other job.
func (j *job) fetchMessages(indexes []uint64, absentItems []int, messages [][]byte) (err error) {
	ctx, cancel := context.WithTimeout(j.ctx, messageFetchTimeout)
	defer cancel()
	// A batch bounds the memory that is not reserved yet.
	for batch := range slices.Chunk(absentItems, messagesPerFetch) {
		absentIndexes := make([]uint64, len(batch))
		for i, item := range batch {
			absentIndexes[i] = indexes[item]
		}
		openings, isPending := j.config.Store.FetchOpenings(ctx, absentIndexes)
		j.hasPendingMessages = j.hasPendingMessages || isPending
		for i, opening := range openings {
			if messages[batch[i]], err = j.reserveMessage(opening); err != nil {
				return err
			}
		}
	}
	return nil
}

// encodeEntries returns the entries of evidence for the coordinator, or nil if it has none.
func (j *job) encodeEntries(evidence *wire.JobEvidence) *wire.ResultEntries {
	if len(evidence.Entries) == 0 {
		return nil
	}
	positions := make([]uint32, len(evidence.NonceOffsets))
	for i, offset := range evidence.NonceOffsets {
		positions[i] = j.request.Positions[offset]
	}
	list := entrycodec.EntryList{Indexes: evidence.Indexes, Entries: evidence.Entries, Salts: evidence.Salts}
	return entrycodec.EncodeEntries(list, j.submission.envelope, positions)
}

// getMessage returns the message that the coordinator sent for the job's position at
// offset, or nil.
func (j *job) getMessage(offset int) []byte {
	if len(j.request.Messages) > 0 {
		return j.request.Messages[offset]
	}
	if envelope := j.submission.envelope; envelope.Kind == protocol.KindRequests {
		return envelope.Requests[j.request.Positions[offset]].GetMessage()
	}
	return nil
}

// buildProof returns the multiproof for the sorted, distinct indexes.
func buildProof(store Store, indexes []uint64, size uint64) ([]byte, error) {
	sorted := slices.Clone(indexes)
	slices.Sort(sorted)
	proof, err := multiproof.Build(store, slices.Compact(sorted), size)
	if err != nil {
		return nil, fmt.Errorf("build proof at size %d: %w", size, err)
	}
	return proof, nil
}
