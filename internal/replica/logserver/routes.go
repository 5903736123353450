package logserver

import (
	"net/http"
	"strings"
	"time"

	"github.com/purlane/custody/examples"
)

// route serves the path, or all paths below it if it is a directory other
// than the root.
type route struct {
	path string
	// cost is the estimated CPU time of a request, HTTP included.
	cost time.Duration
	// isAlwaysServed routes answer without a published checkpoint.
	isAlwaysServed bool
	// needsCurrentState routes answer only while the replica is caught up. The others serve
	// what a reader verifies against a checkpoint, whose cosignatures show its age.
	needsCurrentState bool
	// readsReport routes can wait for the inventory of the store, so they hold no worker slot.
	readsReport bool
	// handle receives the percent-decoded rest of the path.
	handle func(v *view, request *http.Request, argument string) (response, error)
}

var routes = []route{
	{path: "/checkpoint", cost: baseCost, handle: (*view).serveCheckpoint},
	{path: "/proof/inclusion/", cost: proofCost, handle: (*view).serveInclusionProof},
	{path: "/proof/consistency/", cost: proofCost, handle: (*view).serveConsistencyProof},
	{path: "/tile/entries/", cost: proofCost, handle: (*view).serveEntryBundle},
	{path: "/tile/", cost: tileCost, handle: (*view).serveHashTile},
	{path: "/chain/", cost: proofCost, handle: (*view).serveChainPage},
	{path: "/chain-starts/", cost: proofCost, handle: (*view).serveChainStarts},
	{path: "/heads/", cost: tileCost, handle: (*view).serveKeyHeads},
	{path: "/entry/", cost: baseCost, handle: (*view).serveEntry},
	{path: "/entries/", cost: proofCost, handle: (*view).serveEntryList},
	{path: "/lookup/request/", cost: tileCost, needsCurrentState: true, handle: (*view).serveRequestLookup},
	{path: "/absence/", cost: tileCost, needsCurrentState: true, handle: (*view).serveAbsence},
	{path: "/lookup/key/", cost: tileCost, needsCurrentState: true, handle: (*view).serveKeyLookup},
	{path: "/lookup/namespace/", cost: tileCost, handle: (*view).serveNamespaceLookup},
	{path: "/lookup/voids", cost: tileCost, needsCurrentState: true, handle: (*view).serveVoidList},
	{path: "/keys", cost: keyListCost, needsCurrentState: true, handle: (*view).serveKeyList},
	{path: "/derived-keys/", cost: keyListCost, handle: (*view).serveDerivedKeys},
	{path: "/derived-heads/", cost: keyListCost, handle: (*view).serveDerivedHeads},
	{path: "/proposals/", cost: keyListCost, handle: (*view).serveProposalList},
	{path: "/size/", cost: proofCost, handle: (*view).serveSizeStatement},
	{path: "/status", cost: proofCost, isAlwaysServed: true, readsReport: true, handle: (*view).serveStatus},
	{path: "/history", cost: tileCost, isAlwaysServed: true, handle: (*view).serveHistory},
	{path: "/epochs/", cost: proofCost, isAlwaysServed: true, handle: (*view).serveEpochProof},
	{path: "/policy", cost: proofCost, isAlwaysServed: true, readsReport: true, handle: (*view).servePolicy},
	newPageRoute("/", "text/html", pageHTML),
	newPageRoute("/status.css", "text/css", pageStyle),
	newPageRoute("/status.js", "text/javascript", statusScript),
	newPageRoute("/lookup.js", "text/javascript", lookupScript),
	newPageRoute("/receipts.js", "text/javascript", receiptsScript),
	newPageRoute("/voids.js", "text/javascript", voidsScript),
	newPageRoute("/keys.js", "text/javascript", keysScript),
	newPageRoute("/common.js", "text/javascript", commonScript),
	newPageRoute("/verifier.js", "text/javascript", examples.VerifierModule),
}

// findRoute matches the path as it is. Unlike http.ServeMux it does not clean
// it, since "..", "/" and "a//b" are valid request IDs.
func findRoute(path string) (found route, argument string) {
	for _, candidate := range routes {
		takesArgument := candidate.path != "/" && strings.HasSuffix(candidate.path, "/")
		if rest, ok := strings.CutPrefix(path, candidate.path); ok && (rest == "" || takesArgument) {
			return candidate, rest
		}
	}
	return route{path: "unknown", cost: baseCost, isAlwaysServed: true, handle: serveUnknownPath}, ""
}

func serveUnknownPath(*view, *http.Request, string) (response, error) {
	return response{}, newStatusError(http.StatusNotFound, "unknown path")
}
