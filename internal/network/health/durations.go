package health

import "time"

// ResponseTimeout exceeds any exchange among working parties, from a handshake to a
// signing session. It is the latency that the service promises.
const ResponseTimeout = 2 * time.Second

// SchedulingMargin is added to an expected latency, for the scheduling delays and
// fsyncs of working parties.
const SchedulingMargin = 20 * time.Millisecond
