package transport

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The version in each lane's name is the minimum that a peer must speak. It does not change
// when a message gains an optional field, so programs of several releases share it. TLS
// refuses a dialer of any other version with the alert no_application_protocol.

const (
	lanePrefix             = "custody-"
	versionWarningInterval = 10 * time.Second
)

// warnOfUnknownVersion names the protocol of a custody program that TLS is about to refuse,
// since the alert tells that program no version. The dialer is not authenticated yet.
func (s *server) warnOfUnknownVersion(hello *tls.ClientHelloInfo) {
	isOffered := func(protocol string) bool { return slices.Contains(s.config.NextProtos, protocol) }
	protocols := hello.SupportedProtos
	if len(protocols) == 0 || !strings.HasPrefix(protocols[0], lanePrefix) || slices.ContainsFunc(protocols, isOffered) {
		return
	}
	s.versionWarnings.Do(func() {
		err := fmt.Errorf("the connecting program offers protocol %q, expected the version of %s; upgrade the older of the two programs", protocols[0], LaneClient)
		s.logger.Warn("incompatible peer", "address", hello.Conn.RemoteAddr().String(), "error", err)
	})
}
