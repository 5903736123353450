package process

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestDeferredHangupIsHandledLater(t *testing.T) {
	DeferHangup()
	if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	for len(deferredHangups) == 0 {
		time.Sleep(time.Millisecond)
	}
	handled := make(chan struct{})
	HandleHangup(t.Context(), func() { close(handled) })
	<-handled
}
