package logserver

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
)

// parsePublishedSize fails with status 404 for a size that this party has not published yet.
func (v *view) parsePublishedSize(text string) (uint64, error) {
	size, err := parseNumber("size", text)
	if _, publishedSize := v.source.GetPublished(); err == nil && size > publishedSize {
		err = newStatusError(http.StatusNotFound, "size is %d, but the published log has %d entries", size, publishedSize)
	}
	return size, err
}

// serveProposalList answers /proposals/<size>. Each view has a query instead of its own route, because
// an earlier version then answers with the list, and not with the 404 of a size that is not published yet.
func (v *view) serveProposalList(request *http.Request, argument string) (response, error) {
	size, err := v.parsePublishedSize(argument)
	if err != nil {
		return response{}, err
	}
	query := request.URL.Query()
	switch governance.StateView(query.Get("view")) {
	case "summary":
		return newJSONResponse(v.source.SignSummary(size))
	case governance.PublicStateView:
		return v.buildStatement(size, governance.PublicStateView, v.publicState.encodeOnce(v.source.GetPermissions(), encodePublicState))
	case governance.FullStateView:
		return v.serveFullState(size, query.Get("proposal"))
	}
	if !query.Has("from") {
		return newJSONResponse(v.source.SignProposalList(size))
	}
	firstIndex, err := parseNumber("from", query.Get("from"))
	if err != nil {
		return response{}, err
	}
	indexes := v.source.ListProposalIndexes(size)
	skippedCount, _ := slices.BinarySearch(indexes, firstIndex)
	if len(indexes)-skippedCount > maxStatedIndexes {
		return newJSONResponse(v.source.SignProposalList(size))
	}
	return v.encodeStatement(size, governance.FormatProposalsView(firstIndex), indexList{indexes[skippedCount:]})
}

// maxStatedIndexes fit in maxStateSize. A reader of more gets the whole list.
const maxStatedIndexes = maxStateSize / 32

// maxStateSize is less than a second of the default bandwidth. Readers replay the proposals of a larger state.
const maxStateSize = 2 << 20

// permissionsCache holds one encoding of the latest revision.
type permissionsCache struct {
	mutex    sync.Mutex // guards the fields below
	revision governance.Revision
	encoded  []byte
}

func (c *permissionsCache) encodeOnce(permissions governance.Permissions, encode func(governance.Permissions) []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.encoded == nil || c.revision != permissions.Revision {
		c.revision, c.encoded = permissions.Revision, encode(permissions)
	}
	return c.encoded
}

func encodePublicState(permissions governance.Permissions) []byte {
	encoded, _ := json.Marshal(permissions.BuildState()) // Its field types always encode.
	return encoded
}

func (v *view) serveFullState(size uint64, proposalText string) (response, error) {
	proposal, err := hex.DecodeString(proposalText)
	if err != nil || len(proposal) != len(protocol.Digest{}) {
		return response{}, newStatusError(http.StatusBadRequest, "proposal is %.80q, expected a digest of 64 hexadecimal digits", proposalText)
	}
	state := governance.FullState{Permissions: v.compressedPermissions.encodeOnce(v.source.GetPermissions(), governance.Permissions.Compress), Proposal: proposal}
	if err := checkStateSize(state.Permissions); err != nil {
		return response{}, err
	}
	// It is read after the permissions, so those never include a proposal that is stated not to be applied.
	state.IsApplied = v.source.IsProposalApplied(protocol.Digest(proposal))
	return v.encodeStatement(size, governance.FullStateView, state)
}

// encodeStatement is buildStatement for the JSON encoding of state.
func (v *view) encodeStatement(size uint64, stateView governance.StateView, state any) (response, error) {
	encoded, err := json.Marshal(state)
	if err != nil {
		return response{}, err
	}
	return v.buildStatement(size, stateView, encoded)
}

func checkStateSize(encoded []byte) error {
	if len(encoded) > maxStateSize {
		return newStatusError(http.StatusServiceUnavailable, "the state has %d bytes, the limit is %d; read the proposals instead", len(encoded), maxStateSize)
	}
	return nil
}

func (v *view) buildStatement(size uint64, stateView governance.StateView, encoded []byte) (response, error) {
	if err := checkStateSize(encoded); err != nil {
		return response{}, err
	}
	v.proofAdmission.chargeCost(time.Duration(len(encoded)) * costPerByte)
	return newJSONResponse(governance.Statement{State: encoded, Signature: v.source.SignState(size, governance.HashState(stateView, encoded))})
}

// maxEntryListSize ends a response of /entries/ after the entry that reaches it.
const maxEntryListSize = 512 << 10

// serveEntryList answers /entries/<size>?indexes=a,b with the length-prefixed entries of a prefix of the indexes,
// a length of 0 and their multiproof.
func (v *view) serveEntryList(request *http.Request, argument string) (response, error) {
	size, err := parseNumber("size", argument)
	if err != nil {
		return response{}, err
	}
	var indexes []uint64
	for text := range strings.SplitSeq(request.URL.Query().Get("indexes"), ",") {
		index, err := parseNumber("index", text)
		if err != nil {
			return response{}, err
		}
		if index >= size || len(indexes) == protocol.MaxListedEntries || len(indexes) > 0 && index <= indexes[len(indexes)-1] {
			return response{}, newStatusError(http.StatusBadRequest, "indexes must be at most %d ascending numbers below the size %d", protocol.MaxListedEntries, size)
		}
		indexes = append(indexes, index)
	}
	if err := v.checkSizeReached(size); err != nil {
		return response{}, err
	}
	var body []byte
	count := 0
	for ; count < len(indexes) && len(body) < maxEntryListSize; count++ {
		entry, err := v.reader.ReadEntry(indexes[count])
		if err != nil {
			return response{}, err
		}
		body = appendEntry(body, entry)
	}
	proof, err := multiproof.Build(v.reader, indexes[:count], size)
	body = append(appendEntry(body, nil), proof...)
	v.chainAdmission.chargeCost(time.Duration(count)*maxEntriesPerRead*costPerChainEntry + time.Duration(len(body))*costPerByte)
	return response{body: body, contentType: contentTypeBinary, isImmutable: true}, err
}
