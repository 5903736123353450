package approval

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	jsonVersion = 1
	// MaxJSONSize exceeds the size of an approval with MaxPayouts leaves.
	MaxJSONSize = 44 * MaxPayouts
)

// approvalJSON is an approval file, and an element of the gateway's member approvals.
type approvalJSON struct {
	Version     int       `json:"version"`
	ClusterID   string    `json:"cluster_id"`
	Approver    []byte    `json:"approver"`
	ExpiresAt   time.Time `json:"expires_at"`
	PayoutCount uint32    `json:"payout_count"`
	Signature   []byte    `json:"signature"`
	// Ranges lists the indexes of Leaves, each range as its first index and its length.
	Ranges [][2]uint32 `json:"ranges"`
	Leaves []byte      `json:"leaves"`
	// Proof is the multiproof of Leaves. It is empty if they are all the leaves.
	Proof []byte `json:"proof,omitempty"`
}

// MarshalJSON returns one line of JSON.
func (a *Approval) MarshalJSON() ([]byte, error) {
	encoded := approvalJSON{
		Version: jsonVersion, ClusterID: hex.EncodeToString(a.clusterID[:]), Approver: a.approver[:], ExpiresAt: a.GetExpiry(), PayoutCount: a.tree.size,
		Signature: a.value[:], Leaves: make([]byte, 0, 32*len(a.tree.leaves)), Proof: a.tree.proveIndexes(a.tree.indexes),
	}
	for position, index := range a.tree.indexes {
		if position == 0 || index != a.tree.indexes[position-1]+1 {
			encoded.Ranges = append(encoded.Ranges, [2]uint32{index, 0})
		}
		encoded.Ranges[len(encoded.Ranges)-1][1]++
		encoded.Leaves = append(encoded.Leaves, a.tree.leaves[position][:]...)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON is Parse.
func (a *Approval) UnmarshalJSON(data []byte) error {
	parsed, err := Parse(data)
	if err == nil {
		*a = *parsed
	}
	return err
}

// Parse reads the JSON form of an approval. It checks neither the signature nor the expiry.
func Parse(data []byte) (*Approval, error) {
	approval, err := parseJSON(bytes.TrimPrefix(data, []byte("\ufeff")))
	if err != nil {
		return nil, fmt.Errorf("invalid approval: %w", err)
	}
	return approval, nil
}

func parseJSON(data []byte) (*Approval, error) {
	var encoded approvalJSON
	// A Decoder would copy data into a buffer that it doubles.
	err := json.Unmarshal(data, &encoded, json.RejectUnknownMembers(true))
	approval := new(Approval)
	clusterID, hexErr := hex.DecodeString(encoded.ClusterID)
	switch {
	case encoded.Version != jsonVersion && (err == nil || encoded.Version != 0):
		return nil, fmt.Errorf("version is %d, expected %d", encoded.Version, jsonVersion)
	case err != nil:
		return nil, err
	case hexErr != nil || len(clusterID) != len(approval.clusterID):
		return nil, fmt.Errorf("cluster_id is not %d hexadecimal digits", 2*len(approval.clusterID))
	case len(encoded.Approver) != len(approval.approver):
		return nil, fmt.Errorf("approver has %d bytes, expected %d", len(encoded.Approver), len(approval.approver))
	case len(encoded.Signature) != len(approval.value):
		return nil, fmt.Errorf("signature has %d bytes, expected %d", len(encoded.Signature), len(approval.value))
	case encoded.ExpiresAt.Unix() <= 0 || encoded.ExpiresAt.UTC().Year() > 9999 || encoded.ExpiresAt.Nanosecond() != 0:
		return nil, errors.New("expires_at is not a time from 1970 to 9999 in whole seconds")
	}
	copy(approval.clusterID[:], clusterID)
	copy(approval.value[:], encoded.Signature)
	approval.approver, approval.expiryMS = PublicKey(encoded.Approver), uint64(encoded.ExpiresAt.UnixMilli())
	approval.tree, err = encoded.decodeTree()
	return approval, err
}

func (e *approvalJSON) decodeTree() (*Tree, error) {
	leafCount := len(e.Leaves) / 32
	switch {
	case e.PayoutCount < 1 || e.PayoutCount > MaxPayouts:
		return nil, fmt.Errorf("payout_count is %d, expected 1 to %d", e.PayoutCount, MaxPayouts)
	case leafCount == 0 || len(e.Leaves)%32 != 0:
		return nil, fmt.Errorf("leaves has %d bytes, expected a positive multiple of 32", len(e.Leaves))
	}
	indexes, leaves := make([]uint32, 0, leafCount), make([][32]byte, 0, leafCount)
	var previousEnd uint64
	for i, indexRange := range e.Ranges {
		begin, length := uint64(indexRange[0]), uint64(indexRange[1])
		if begin < previousEnd || begin+length > uint64(e.PayoutCount) || length > uint64(leafCount-len(leaves)) {
			return nil, fmt.Errorf("range %d is %d, expected ascending ranges within payout_count %d that have %d leaves in total", i, indexRange, e.PayoutCount, leafCount)
		}
		previousEnd = begin + length
		for index := begin; index < previousEnd; index++ {
			indexes, leaves = append(indexes, uint32(index)), append(leaves, [32]byte(e.Leaves[32*len(leaves):]))
		}
	}
	if len(leaves) != leafCount {
		return nil, fmt.Errorf("ranges has %d indexes, expected one for each of the %d leaves", len(leaves), leafCount)
	}
	return newPrunedTree(e.PayoutCount, indexes, leaves, e.Proof)
}
