package logclient

import "sync"

// startFetch runs fetch in a goroutine of requests, and returns a function that waits for its result.
func startFetch[Value any](requests *sync.WaitGroup, fetch func() (Value, error)) (waitForResult func() (Value, error)) {
	var result Answer[Value]
	done := make(chan struct{})
	requests.Go(func() {
		defer close(done)
		result.Value, result.Err = fetch()
	})
	return func() (Value, error) {
		<-done
		return result.Value, result.Err
	}
}
