package admission

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func TestHeaderRefusalKeepsItsBodyWithoutCredit(t *testing.T) {
	runWithConn(t, func(t *testing.T, _ *Conn, caller, server *endpoint) {
		consumeWindow(caller, server, 0)
		block := slices.Concat(appendField(nil, "padding", strings.Repeat("a", testHeaderSize)), caller.encodeRequest(http.MethodPost, "/"))
		frames := appendFrame(nil, http2.FrameHeaders, 0, 3, block[:MaxFrameSize])
		frames = appendFrame(frames, http2.FrameContinuation, 0, 3, block[MaxFrameSize:2*MaxFrameSize])
		assert.RequireValue(caller.socket.Write(appendFrame(frames, http2.FrameContinuation, http2.FlagHeadersEndHeaders, 3, block[2*MaxFrameSize:])))
		synctest.Wait()
		caller.mutex.Lock()
		defer caller.mutex.Unlock()
		suite.ExpectFailure(t, suite.KnownBug{Name: "http2-header-refusal-lost"}, func() error {
			if slices.Contains(caller.received, "HEADERS 3 431 END") {
				return errors.New("the refusal has no body")
			}
			return nil
		})
	})
}
