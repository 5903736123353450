package logserver

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

// silentPeers never answer a request for records.
type silentPeers struct{ storage.Peers }

func (silentPeers) FetchRecords(ctx context.Context, _ storage.RecordRange, _ func([][]byte) error) ([][]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSilentSourcesCause503BeforeTheClientsTimeOut(t *testing.T) {
	// This is the timeout of package clusterstatus, the shortest of all clients.
	const clientTimeout = 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		store := assert.RequireValue(storage.OpenWithPeers(t.Context(), directory, storage.Options{Peers: silentPeers{}, Logger: logger}))
		defer store.Close()
		entries := make([]storage.Entry, 100)
		for i := range entries {
			entries[i].Data = []byte{0xff}
		}
		assert.RequireNoError(t, store.AppendEntries(0, 0, entries))
		store.GetTreeHead() // This writes the chunks.
		assert.RequireNoError(t, os.Truncate(filepath.Join(directory, "log", "level-0", "00000000.segment"), 0))

		// The store calls the missing chunk corrupt, and the route makes that the error of an archived one.
		readChunk := route{isAlwaysServed: true, handle: func(v *view, _ *http.Request, _ string) (response, error) {
			_, err := v.reader.ReadRange(storage.RecordRange{Table: storage.TableChunks, Count: 1}, 1)
			return response{}, errors.Join(storage.ErrUnavailable, err)
		}}
		server, start := New(store, new(testSource), &protocol.Membership{}, config.PublicBandwidth{}, logger, nil), time.Now()
		_, err := server.computeResponse(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), readChunk, "", server.proofAdmission)
		code, _ := server.describeError(err)
		if duration := time.Since(start); code != http.StatusServiceUnavailable || duration == 0 || duration >= clientTimeout {
			t.Errorf("the status is %d after %s, expected 503 after a wait of less than %s", code, duration, clientTimeout)
		}
	})
}
