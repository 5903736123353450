package process

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEveryThreadGetsTheTimerSlack(t *testing.T) {
	const childVariable, threadCount = "CUSTODY_TEST_SLACK_CHILD", 8
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("the child failed: %v\n%s", err, output)
		}
		return
	}
	if err := RaiseTimerSlack(); err != nil {
		t.Fatal(err)
	}
	var locked, finished sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack < int(timerSlack) {
				t.Errorf("a thread has a slack of %d ns and error %v, expected %s", slack, err, timerSlack)
			}
		})
	}
	finished.Wait()
}
