package client

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

func TestLateInvalidShareIsBlamed(t *testing.T) {
	c := startCluster(t)
	// The first party that has a share makes it invalid, and holds it until the call has its receipt.
	var isChosen atomic.Bool
	returned := make(chan struct{})
	release := sync.OnceFunc(func() { close(returned) })
	defer release()
	c.setBehavior(protocol.AllParties, func(response *wire.ClientResponse) bool {
		if shares := response.GetResult().GetShares(); len(shares) > 0 && isChosen.CompareAndSwap(false, true) {
			shares[0] ^= 1
			<-returned
		}
		return true
	})
	c.requireReceipt(newRequest("late"), c.signRequest(newRequest("late")))
	release()
	suite.ExpectFailure(t, suite.KnownBug{Name: "late-invalid-share", DependsOnTiming: true}, func() error {
		for i := range 10 {
			time.Sleep(50 * time.Millisecond)
			c.signRequest(newRequest(fmt.Sprint(i)))
		}
		if c.readMetric("custody_coordinator_faults_total", "invalid_share") == 0 {
			return errors.New("no party is blamed for an invalid share")
		}
		return nil
	})
}
