package sdk

import (
	"testing"
	"time"
)

func TestInFlightBytesAreBoundedInALargeWindow(t *testing.T) {
	m := newQueueModel()
	m.runLoad(2*time.Second, 600, 0, 800)
	m.runLoad(200*time.Millisecond, 0, 0, 800)
	if !m.isAdmittedAtOnce(load{1, maxInFlightBytes - 1}) || !m.isAdmittedAtOnce(load{1, 1}) || m.isAdmittedAtOnce(load{1, 1}) {
		t.Errorf("%+v is in flight, expected admission to stop at %d bytes", m.admission.inFlight, maxInFlightBytes)
	}
}
