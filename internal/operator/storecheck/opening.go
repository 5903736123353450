package storecheck

import (
	"fmt"

	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// Opening discloses the message of a request entry. Anyone can check it against
// the public entry at Index.
type Opening struct {
	Index       uint64 `json:"index"`
	RequestID   string `json:"request_id"`
	KeyID       string `json:"key_id"`
	SubmitterID string `json:"submitter_id"`
	Message     []byte `json:"message"`
	Salt        []byte `json:"salt"`
	Entry       []byte `json:"entry"`
}

// OpenRecord returns the salt and message of the request entry at index, after
// checking them against its commitment.
func OpenRecord(index uint64, record storage.Record) (*Opening, error) {
	entry, err := receipt.ParseRequestEntry(record.Entry)
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	saltSize := min(len(record.Attachment), receipt.SaltSize)
	opening := &Opening{
		Index: index, RequestID: string(entry.RequestID), KeyID: string(entry.KeyID), SubmitterID: string(entry.SubmitterID),
		Message: record.Attachment[saltSize:], Salt: record.Attachment[:saltSize], Entry: record.Entry,
	}
	if err := entry.CheckRequest(opening.RequestID, opening.KeyID, opening.Salt, opening.Message); err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	return opening, nil
}
