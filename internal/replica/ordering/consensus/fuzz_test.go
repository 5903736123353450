package consensus

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

func FuzzParseFinalization(f *testing.F) {
	block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: 1}
	expected := makeSubject(Finalize, block)
	f.Add(makeCertificate(expected).Marshal())
	for _, message := range listSampleMessages() {
		f.Add(message.Marshal())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		certificate, err := parseFinalization(block, data)
		if err == nil && (certificate.Subject != expected || len(certificate.ListVotes()) < protocol.Quorum) {
			t.Fatalf("accepted %+v, expected a quorum for %+v", certificate, expected)
		}
	})
}
