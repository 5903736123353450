package cosign_test

import (
	"bytes"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestRewritePolicyRetiresKeyWhateverTheWitnessName(t *testing.T) {
	genesis, successors := protocoltest.NewCluster("example.com/log").Genesis, protocoltest.NewCluster("successors").Genesis
	text := cosign.FormatPolicy(genesis, protocoltest.GetPublicKey(protocoltest.DeriveKey("log")))
	text = bytes.Replace(text, []byte("witness party-7 "), []byte("witness Escrow\u00a0Ltd "), 1)
	text = bytes.Replace(text, []byte(" party-7\n"), []byte(" Escrow\u00a0Ltd\n"), 1)
	next := genesis.NewSuccessor(&successors.Parties)
	next.Switch.TreeSize = 10
	witness := assert.RequireValue(receipt.ParsePolicy(cosign.RewritePolicy(text, next, protocol.AllParties))).Witnesses[6]
	if !witness.GetKeyAt(10).PublicKey.Equal(genesis.GetParty(7).CosignerKey) || !witness.GetKeyAt(11).PublicKey.Equal(next.GetParty(7).CosignerKey) {
		t.Errorf("witness %q does not change its key after size 10", witness.Name)
	}
}
