package membership

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

var derivedKeyCount = flag.Int("derived-keys", 100, "number of derived keys in TestNewSignersSignWithDerivedKeys")

// The signers of a refresh read none of the entries that generated the root.
func TestNewSignersSignWithDerivedKeys(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	f := startFixtureWithOptions(t, devnet.Options{KeyCount: *keyCount, DerivedKeyCount: derivedKeyCount})
	signWithLastKey := func() {
		request := cluster.NewRequest(0)
		request.KeyID = fmt.Sprint("merchant-", *derivedKeyCount-1)
		f.Sign(t, request)
	}
	signWithLastKey()
	previous := f.seats
	f.changeMembers(f.prepareRefresh())
	f.requireSignersRetired(previous[:])
	signWithLastKey()

	// Without those of parties 6 and 7, a receipt needs the restarted signer.
	f.seats[5].signer.Kill()
	f.seats[6].signer.Kill()
	f.seats[0].signer.Kill()
	start := time.Now()
	cluster.RequireNoError(t, f.seats[0].signer.Start())
	signWithLastKey()
	t.Logf("a receipt came %s after the start of a needed signer", time.Since(start))
	f.waitForSeats(protocol.NewPartySet(1, 2, 3, 4, 5))
	f.runCommand("audit", "--policy", f.policyFile)
}
