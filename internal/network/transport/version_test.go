package transport

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestOtherVersionsAreRefusedAndLogged(t *testing.T) {
	for lane, isLogged := range map[Lane]bool{"custody-client/3": true, "custody-consensus/5": true, "h2": false} {
		identity, key := newTestIdentity(t, "server")
		listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		logFile := assert.RequireValue(os.Create(filepath.Join(t.TempDir(), "log")))
		defer logFile.Close()
		go identity.Serve(t.Context(), listener, slog.New(slog.NewTextHandler(logFile, nil)), func(Lane, ed25519.PublicKey) bool { return true }, echoFrames)

		_, err := dialAs(t, "client", Endpoint{Address: listener.Addr().String(), Key: key}, lane)
		assert.CheckErrorText(t, err, "no application protocol")
		log := string(assert.RequireValue(os.ReadFile(logFile.Name())))
		if strings.Contains(log, string(lane)) != isLogged || strings.Contains(log, string(LaneClient)) != isLogged {
			t.Errorf("the log after a dial on %s is %q, expected both versions in it: %t", lane, log, isLogged)
		}
	}
}
