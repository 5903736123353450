package suite

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type recordingTest struct {
	testing.TB
	output    string
	hasFailed bool
}

func (r *recordingTest) Logf(format string, operands ...any) {
	r.output += fmt.Sprintf(format, operands...)
}

func (r *recordingTest) Errorf(format string, operands ...any) {
	r.Logf(format, operands...)
	r.hasFailed = true
}

func TestExpectFailure(t *testing.T) {
	for _, c := range []struct {
		checkResult    error
		expectedOutput string
		isFailure      bool
	}{
		{errors.New("p99 is 3 s"), "shows: p99 is 3 s", false},
		{nil, "no longer shows", true},
	} {
		recorder := &recordingTest{TB: t}
		ExpectFailure(recorder, KnownBug{Name: "example"}, func() error { return c.checkResult })
		if recorder.hasFailed != c.isFailure || !strings.Contains(recorder.output, c.expectedOutput) {
			t.Errorf("%+v: hasFailed is %t with output %q", c, recorder.hasFailed, recorder.output)
		}
	}
}
