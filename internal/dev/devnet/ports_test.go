package devnet

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

func TestCheckedPortsStayFreeDuringForks(t *testing.T) {
	basePort, reservation, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer cancel()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				if err := exec.Command("true").Run(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 100 {
		if err := portRange(basePort).checkFree(MaxSignerCount, true); err != nil {
			t.Fatal(err)
		}
	}
}
