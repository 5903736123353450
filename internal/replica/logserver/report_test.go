package logserver

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/protocol/status"
)

// blockedSource signals each call of GetReport on entered, and returns once released is closed.
type blockedSource struct {
	*testSource
	entered, released chan struct{}
}

func (s *blockedSource) GetReport() status.Report {
	s.entered <- struct{}{}
	<-s.released
	return s.testSource.GetReport()
}

func TestWaitingReportsDelayNoCheckpoint(t *testing.T) {
	log := newTestLog(t, 10)
	source := &blockedSource{log.source, make(chan struct{}), make(chan struct{})}
	log.server.SetSource(log.store, source, log.server.view.Load().membership)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(source.released)
	for range cap(log.server.proofAdmission.workers) {
		readers.Go(func() {
			log.server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/status", nil))
		})
		<-source.entered
	}
	recorder := httptest.NewRecorder()
	log.server.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/checkpoint", nil))
	if recorder.Code != http.StatusOK {
		t.Errorf("/checkpoint has status %d, expected 200", recorder.Code)
	}
}
