package process

import (
	"log"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

const childVariable = "CUSTODY_TEST_SLACK_CHILD"

// init keeps TestMain on the main thread.
func init() { runtime.LockOSThread() }

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		m.Run()
		return
	}
	if err := RaiseTimerSlack(); err != nil {
		log.Fatal(err)
	}
	checkParentDeathSignal()
	checkSlackOfEveryThread()
}

func checkParentDeathSignal() {
	var signal int32
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	if errno != 0 || syscall.Signal(signal) != syscall.SIGKILL {
		log.Fatalf("the parent-death signal is %d with errno %d, expected SIGKILL", signal, errno)
	}
}

func checkSlackOfEveryThread() {
	const threadCount = 8
	var locked, finished sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || slack < int(timerSlack) {
				log.Fatalf("a thread has a slack of %d ns and error %v, expected %s", slack, err, timerSlack)
			}
		})
	}
	finished.Wait()
}

func TestRaiseTimerSlackCoversEveryThreadAndKeepsParentDeathSignal(t *testing.T) {
	// The signal fires when the thread that forked ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	child := exec.Command(os.Args[0])
	child.Env = append(os.Environ(), childVariable+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("the child failed: %v\n%s", err, output)
	}
}

func TestRaiseTimerSlackRefusesOtherThreads(t *testing.T) {
	if err := RaiseTimerSlack(); err == nil || !strings.Contains(err.Error(), "expected the main thread") {
		t.Fatalf("the error is %v, expected a refusal of this thread", err)
	}
}
