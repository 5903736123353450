package logserver

import (
	"context"
	_ "embed" // for the files of the status page
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/tlog/cosign"
)

var (
	//go:embed statuspage/index.html
	pageHTML []byte
	//go:embed statuspage/status.css
	pageStyle []byte
	//go:embed statuspage/status.js
	statusScript []byte
	//go:embed statuspage/lookup.js
	lookupScript []byte
	//go:embed statuspage/receipts.js
	receiptsScript []byte
	//go:embed statuspage/voids.js
	voidsScript []byte
	//go:embed statuspage/keys.js
	keysScript []byte
	//go:embed statuspage/common.js
	commonScript []byte
)

// pageSecurityPolicy allows only this server's script, style and API. Trusted
// Types with no policy make the browser reject every string that is assigned as
// HTML, so a request ID can only become text.
const pageSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

func newPageRoute(path, contentType string, body []byte) route {
	file := response{body: body, contentType: contentType + "; charset=utf-8", securityPolicy: pageSecurityPolicy}
	return route{path: path, cost: baseCost, isAlwaysServed: true, handle: func(*view, *http.Request, string) (response, error) { return file, nil }}
}

// servePolicy serves the policy with which the page verifies receipts.
func (v *view) servePolicy(*http.Request, string) (response, error) {
	logKey := v.source.GetReport().LogKey
	if len(logKey) == 0 {
		return response{}, errNotReady
	}
	return response{body: cosign.FormatPolicy(v.membership, logKey), contentType: contentTypeText}, nil
}

const (
	sampleInterval = time.Second
	maxSampleCount = 301
)

type sizeSample struct {
	TimeMS int64  `json:"time_ms"`
	Size   uint64 `json:"size"`
}

// sizeHistory holds the latest samples of the published size, oldest first.
type sizeHistory struct {
	mutex   sync.Mutex
	samples []sizeSample
}

func (h *sizeHistory) addSample(sample sizeSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.samples) == maxSampleCount {
		h.samples = slices.Delete(h.samples, 0, 1)
	}
	h.samples = append(h.samples, sample)
}

func (h *sizeHistory) listSamples() []sizeSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append([]sizeSample{}, h.samples...)
}

// recordHistory samples the published size until ctx ends. It skips the time in
// which the replica catches up, which would appear as a burst of entries.
func (s *Server) recordHistory(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		source := s.view.Load().source
		if note, size := source.GetPublished(); note != nil && source.IsReady() {
			s.history.addSample(sizeSample{TimeMS: time.Now().UnixMilli(), Size: size})
		}
	}
}

type historyReport struct {
	TimeMS  int64        `json:"time_ms"`
	Samples []sizeSample `json:"samples"`
}

func (v *view) serveHistory(*http.Request, string) (response, error) {
	return newJSONResponse(historyReport{Samples: v.history.listSamples(), TimeMS: time.Now().UnixMilli()})
}
