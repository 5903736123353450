package health

import "time"

// ResponseTimeout exceeds any exchange among working parties, from a handshake to a
// signing session. It is the latency that the service promises.
const ResponseTimeout = 2 * time.Second

// JobTimeout is how long a replica waits for the outcome of a submission, and then
// keeps its signing jobs. A coordinator forgets an unanswered job at the same age.
const JobTimeout = 10 * time.Second

// SchedulingMargin is added to an expected latency, for the scheduling delays and
// fsyncs of working parties.
const SchedulingMargin = 20 * time.Millisecond

// RetryInterval separates the repetitions of a dial, query or probe that has had no
// result. An attempt that has a reason to come sooner still waits for MinRetryDelay.
const (
	MinRetryDelay = 25 * time.Millisecond
	RetryInterval = 250 * time.Millisecond
)

// ReportInterval separates the health reports of a party, to its peers and to an idle SDK.
const ReportInterval = 500 * time.Millisecond

// FaultWindow is the longest time for which one fault counts against a party or a submitter.
const FaultWindow = time.Minute
