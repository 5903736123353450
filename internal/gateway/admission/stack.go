package admission

import (
	"container/list"
	"context"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
)

// GetSetting returns an experiment's parameter from the environment.
func GetSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("CUSTODY_X_" + name)); err == nil {
		return value
	}
	return defaultValue
}

var (
	// minRunningPerCore calls may run whatever the run queue says, since refusals keep that long.
	minRunningPerCore = GetSetting("RUNNING", 2048)
	refusalAge        = time.Duration(GetSetting("REFUSAL_MS", 1000)) * time.Millisecond
)

// waitStack holds the HTTP/2 calls that wait for a permit.
type waitStack struct {
	mutex        sync.Mutex // guards the fields below
	waiters      list.List  // of chan struct{}, newest last
	runningCount int
}

// WaitNewestFirst reports whether the call may run. If so, it must call EndCall.
// A refusal is delayed to refusalAge, so that its caller makes few attempts.
func (l *Limiter) WaitNewestFirst(ctx context.Context) (waited time.Duration, isAdmitted bool) {
	s := &l.stack
	s.mutex.Lock()
	if s.runningCount < minRunningPerCore*runtime.GOMAXPROCS(0) && ctx.Err() == nil {
		s.runningCount++
		s.mutex.Unlock()
		return 0, true
	}
	startedAt, admitted := time.Now(), make(chan struct{})
	element := s.waiters.PushBack(admitted)
	s.mutex.Unlock()
	sendSignal(l.stackDemand)
	expiry := time.NewTimer(refusalAge)
	defer expiry.Stop()
	select {
	case <-admitted:
	case <-expiry.C:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiters.Remove(element)
	return time.Since(startedAt), element.Value == nil
}

// EndCall passes the call's place to the newest waiter.
func (l *Limiter) EndCall() {
	s := &l.stack
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount--; s.runningCount < minRunningPerCore*runtime.GOMAXPROCS(0) {
		s.admitNewest(1)
	}
}

func (s *waitStack) admitNewest(count int) {
	for ; count > 0 && s.waiters.Len() > 0; count-- {
		newest := s.waiters.Back()
		close(s.waiters.Remove(newest).(chan struct{}))
		newest.Value = nil
		s.runningCount++
	}
}

// admitOnSpareCPU lets further calls run while the cluster is slow or stalled.
func (l *Limiter) admitOnSpareCPU(ctx context.Context) {
	for {
		select {
		case <-l.stackDemand:
		case <-ctx.Done():
			return
		}
		time.Sleep(samplingInterval)
		coreCount := runtime.GOMAXPROCS(0)
		hasSpareCPU := countRunnable() < maxRunnablePerCore*coreCount
		l.stack.mutex.Lock()
		if hasSpareCPU {
			l.stack.admitNewest(permitsPerCore * coreCount)
		}
		if l.stack.waiters.Len() > 0 {
			sendSignal(l.stackDemand)
		}
		l.stack.mutex.Unlock()
	}
}
