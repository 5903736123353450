package logserver

import (
	"math"
	"net/http"
	"net/url"
	"strconv"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const (
	maxKeysPerPage = 1000
	// maxChainHops bounds the later entries that one request skips to find the heads of its keys.
	maxChainHops = 1 << 16

	reissueRule = "reissue a payout only with a verified cancellation of its request ID"
)

type provenEntry struct {
	Entry []byte        `json:"entry"`
	Proof receipt.Proof `json:"proof"`
}

type requestLookup struct {
	provenEntry
	// Signature is for an entry that another spelling of the ID could outrank.
	Signature []byte `json:"signature,omitempty"`
}

type keyLookup struct {
	Activation provenEntry `json:"activation"`
	Head       provenEntry `json:"head"`
	governance.KeyAccess
}

type listedKey struct {
	KeyID           string `json:"key_id"`
	PublicKey       []byte `json:"public_key,omitempty"`
	ActivationIndex uint64 `json:"activation_index"`
	Frozen          bool   `json:"frozen"`
}

type keyList struct {
	Keys []listedKey `json:"keys"`
}

// proveEntry returns the entry at index with its proof under note, a checkpoint of the given size.
func (v *view) proveEntry(index uint64, note []byte, size uint64) (provenEntry, error) {
	entry, err := v.reader.ReadEntry(index)
	if err != nil {
		return provenEntry{}, err
	}
	hashes, err := v.readHashes(listInclusionNodes(index, size))
	return provenEntry{Entry: entry, Proof: receipt.Proof{Index: index, Hashes: hashes, Checkpoint: note}}, err
}

func (v *view) serveRequestLookup(request *http.Request, id string) (response, error) {
	if err := protocol.ValidateRequestID(id); err != nil {
		return response{}, newStatusError(http.StatusBadRequest, "%v", err)
	}
	note, size := v.source.GetPublished()
	index, found, err := v.reader.FindRequest([]byte(id))
	if err != nil {
		return response{}, err
	}
	switch {
	case found && index < size:
	case found:
		return response{}, newStatusError(http.StatusServiceUnavailable,
			"request_id %q is logged, but no published checkpoint covers it yet; it can be signed, so do not reissue the payout", id)
	case !v.source.CanSign():
		return response{}, newStatusError(http.StatusServiceUnavailable,
			"the outcome of request_id %q is unknown, because this party sees no signing quorum; %s", id, reissueRule)
	default:
		return response{}, newStatusError(http.StatusNotFound,
			"this party has no entry for request_id %q at size %d; that is no proof of absence, and the request may still be logged; %s", id, size, reissueRule)
	}
	var result requestLookup
	if result.provenEntry, err = v.proveEntry(index, note, size); err != nil {
		return response{}, err
	}
	if query := request.URL.Query(); query.Has("size") && protocol.RankOwner(result.Entry, []byte(id)) > 0 {
		if result.Signature, err = v.signOwner(query.Get("size"), size, id, index); err != nil {
			return response{}, err
		}
	}
	return newJSONResponse(result)
}

// signOwner states that the entry at index owns id. The index of request IDs was searched after publishedSize was published.
func (v *view) signOwner(sizeText string, publishedSize uint64, id string, index uint64) ([]byte, error) {
	size, err := parseNumber("size", sizeText)
	if err != nil {
		return nil, err
	}
	if size > publishedSize {
		// Status 404 would say that the party lacks the ID.
		return nil, newStatusError(http.StatusServiceUnavailable, "size is %d, but the published log has %d entries", size, publishedSize)
	}
	return v.source.SignState(size, governance.HashState(governance.FormatOwnerView(id), strconv.AppendUint(nil, index, 10))), nil
}

func (v *view) serveKeyLookup(request *http.Request, id string) (response, error) {
	if err := protocol.ValidateName("key_id", id); err != nil {
		return response{}, newStatusError(http.StatusBadRequest, "%v", err)
	}
	// The key is read second, so that its head is no older than the checkpoint.
	note, size := v.source.GetPublished()
	key, found := v.source.FindKey(id)
	if !found || key.ActivationIndex >= size {
		return response{}, newStatusError(http.StatusNotFound, "key_id %q is not in the published log of size %d", id, size)
	}
	headIndex, err := v.findHead(request.Context(), key, size, new(maxChainHops))
	if err != nil {
		return response{}, err
	}
	result := keyLookup{KeyAccess: v.source.DescribeKeyAccess(id)}
	if result.Activation, err = v.proveEntry(key.ActivationIndex, note, size); err != nil {
		return response{}, err
	}
	if result.Head, err = v.proveEntry(headIndex, note, size); err != nil {
		return response{}, err
	}
	return newJSONResponse(result)
}

type voidList struct {
	Voids governance.Voids `json:"voids"`
}

// serveVoidList answers /lookup/voids. The status page fetches all voids, so that it
// reveals nothing about the receipt that it checks.
func (v *view) serveVoidList(*http.Request, string) (response, error) {
	if !v.source.CanSign() {
		return response{}, newStatusError(http.StatusServiceUnavailable, "this party sees no signing quorum, so its list of voids may be out of date")
	}
	return newJSONResponse(voidList{v.source.ListVoids()})
}

// parseQueryNumber returns the named parameter, or fallback if it is absent or empty.
func parseQueryNumber(query url.Values, name string, fallback, maximum uint64) (int, error) {
	if query.Get(name) == "" {
		return int(fallback), nil
	}
	value, err := parseNumber(name, query.Get(name))
	if err == nil && value > maximum {
		err = newStatusError(http.StatusBadRequest, "%s is %d, expected at most %d", name, value, maximum)
	}
	return int(value), err
}

func (v *view) serveKeyList(request *http.Request, _ string) (response, error) {
	query := request.URL.Query()
	offset, err := parseQueryNumber(query, "offset", 0, math.MaxInt32-maxKeysPerPage)
	if err != nil {
		return response{}, err
	}
	limit, err := parseQueryNumber(query, "limit", maxKeysPerPage, maxKeysPerPage)
	if err != nil {
		return response{}, err
	}
	keys := v.source.ListKeys("", offset, limit)
	result := keyList{Keys: make([]listedKey, len(keys))}
	for i := range keys {
		key := &keys[i]
		result.Keys[i] = listedKey{KeyID: key.ID, PublicKey: key.PublicKey[:], ActivationIndex: key.ActivationIndex, Frozen: key.Frozen}
	}
	return newJSONResponse(result)
}

func (v *view) serveStatus(*http.Request, string) (response, error) {
	report := v.source.GetReport()
	for i, peer := range report.Peers {
		report.Peers[i].PublicURL = v.membership.GetParty(peer.Party).PublicURL
	}
	return newJSONResponse(report)
}
