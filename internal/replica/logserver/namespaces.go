package logserver

import (
	"math"
	"net/http"
	"strings"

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
	return newJSONResponse(namespaceLookup{root, namespace})
}

// serveDerivedKeys answers /derived-keys/<size>/<prefix>?offset=. It omits the public keys, which a reader derives.
func (v *view) serveDerivedKeys(request *http.Request, argument string) (response, error) {
	sizeText, prefix, _ := strings.Cut(argument, "/")
	size, err := v.parsePublishedSize(sizeText)
	if err != nil {
		return response{}, err
	}
	offset, err := parseQueryNumber(request.URL.Query(), "offset", 0, math.MaxInt32-maxKeysPerPage)
	if err != nil {
		return response{}, err
	}
	if err := protocol.ValidateKeyName(prefix + protocol.NamespaceSuffix); err != nil {
		return response{}, newStatusError(http.StatusBadRequest, "%v", err)
	}
	result := keyList{Keys: []listedKey{}}
	for _, key := range v.source.ListKeys(prefix, offset, maxKeysPerPage) {
		if key.ActivationIndex < size {
			result.Keys = append(result.Keys, listedKey{KeyID: key.ID, ActivationIndex: key.ActivationIndex, Frozen: key.Frozen})
		}
	}
	return newJSONResponse(result)
}
