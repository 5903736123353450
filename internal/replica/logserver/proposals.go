package logserver

import (
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/purlane/custody/internal/governance"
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
	switch request.URL.Query().Get("view") {
	case "summary":
		return newJSONResponse(v.source.SignSummary(size))
	case "state":
		return v.serveState(size)
	}
	return newJSONResponse(v.source.SignProposalList(size))
}

// maxStateSize is less than a second of the default bandwidth. Readers replay the proposals of a larger state.
const maxStateSize = 2 << 20

// stateCache encodes the governance.PublicState of each revision once.
type stateCache struct {
	mutex    sync.Mutex // guards the fields below
	revision governance.Revision
	encoded  []byte
	hash     [sha256.Size]byte
}

func (c *stateCache) encodeState(permissions governance.Permissions) (encoded []byte, hash [sha256.Size]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.encoded == nil || c.revision != permissions.Revision {
		c.encoded, _ = json.Marshal(permissions.BuildState()) // Its field types always encode.
		c.revision, c.hash = permissions.Revision, sha256.Sum256(c.encoded)
	}
	return c.encoded, c.hash
}

func (v *view) serveState(size uint64) (response, error) {
	encoded, hash := v.state.encodeState(v.source.GetPermissions())
	if len(encoded) > maxStateSize {
		return response{}, newStatusError(http.StatusServiceUnavailable, "the state has %d bytes, the limit is %d; read the proposals instead", len(encoded), maxStateSize)
	}
	v.proofAdmission.chargeCost(time.Duration(len(encoded)) * costPerByte)
	return newJSONResponse(governance.Statement{State: encoded, Signature: v.source.SignState(size, hash)})
}
