package logserver

import (
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

// Namespace is the public state of one namespace. Limits and Approvers are the default ones of its keys.
type Namespace struct {
	RootIndex uint64               `json:"-"`
	KeyCount  int                  `json:"key_count"`
	MaxKeys   int                  `json:"max_keys"`
	Frozen    bool                 `json:"frozen"`
	Limits    []protocol.Allowance `json:"limits"`
	Approvers *protocol.Approvers  `json:"approvers,omitempty"`
}

type namespaceLookup struct {
	Root provenEntry `json:"root"`
	Namespace
	Submitters []governance.GrantedSubmitter `json:"submitters"`
}

func (v *view) serveNamespaceLookup(_ *http.Request, prefix string) (response, error) {
	if err := protocol.ValidateKeyName(prefix + protocol.NamespaceSuffix); err != nil {
		return response{}, newStatusError(http.StatusBadRequest, "%v", err)
	}
	note, size := v.source.GetPublished()
	namespace, found := v.source.FindNamespace(prefix)
	if !found || namespace.RootIndex >= size {
		return response{}, newStatusError(http.StatusNotFound, "the published log of size %d has no namespace with the prefix %q", size, prefix)
	}
	root, err := v.proveEntry(namespace.RootIndex, note, size)
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(namespaceLookup{root, namespace, v.source.DescribeKeyAccess(prefix + protocol.NamespaceSuffix).Submitters})
}

// parseKeyPage parses the <size>/<prefix>?offset= of a page of a namespace's keys.
func (v *view) parseKeyPage(request *http.Request, argument string) (size uint64, prefix string, offset int, err error) {
	sizeText, prefix, _ := strings.Cut(argument, "/")
	if size, err = v.parsePublishedSize(sizeText); err != nil {
		return 0, "", 0, err
	}
	if err := protocol.ValidateKeyName(prefix + protocol.NamespaceSuffix); err != nil {
		return 0, "", 0, newStatusError(http.StatusBadRequest, "%v", err)
	}
	offset, err = parseQueryNumber(request.URL.Query(), "offset", 0, math.MaxInt32-protocol.KeysPerHeadPage)
	return size, prefix, offset, err
}

// serveDerivedHeads answers /derived-heads/<size>/<prefix>?offset=&from=. Its size depends only on the keys that were used.
func (v *view) serveDerivedHeads(request *http.Request, argument string) (response, error) {
	size, prefix, offset, err := v.parseKeyPage(request, argument)
	if err != nil {
		return response{}, err
	}
	firstIndex, err := parseNumber("from", request.URL.Query().Get("from"))
	if err != nil {
		return response{}, err
	}
	page, remainingHops := protocol.HeadPage{Heads: []protocol.KeyHead{}}, maxChainHops
	defer func() { v.chainAdmission.chargeCost(time.Duration(page.KeyCount) * costPerListedKey) }()
	// Each list holds the state's lock, so it is short. Only the last one has fewer active keys than maxKeysPerPage.
	for listedCount := 0; listedCount == page.KeyCount && listedCount < protocol.KeysPerHeadPage; listedCount += maxKeysPerPage {
		for _, key := range v.source.ListKeys(prefix, offset+listedCount, maxKeysPerPage) {
			if key.ActivationIndex >= size {
				break
			}
			page.KeyCount++
			head, err := v.findHead(request.Context(), key, size, &remainingHops)
			if err != nil {
				return response{}, err
			}
			if head > key.ActivationIndex && head >= firstIndex {
				page.Heads = append(page.Heads, protocol.KeyHead{KeyID: key.ID, Index: head})
			}
		}
	}
	return v.encodeStatement(size, governance.FormatDerivedHeadsView(prefix, firstIndex, offset), page)
}

// serveDerivedKeys answers /derived-keys/<size>/<prefix>?offset=. It omits the public keys, which a reader derives.
// With the parameter signed, the list is in a statement.
func (v *view) serveDerivedKeys(request *http.Request, argument string) (response, error) {
	size, prefix, offset, err := v.parseKeyPage(request, argument)
	if err != nil {
		return response{}, err
	}
	result := keyList{Keys: []listedKey{}}
	for _, key := range v.source.ListKeys(prefix, offset, maxKeysPerPage) {
		if key.ActivationIndex < size {
			result.Keys = append(result.Keys, listedKey{KeyID: key.ID, ActivationIndex: key.ActivationIndex, Frozen: key.Frozen})
		}
	}
	if request.URL.Query().Has("signed") {
		return v.encodeStatement(size, governance.FormatDerivedKeysView(prefix, offset), result)
	}
	return newJSONResponse(result)
}
