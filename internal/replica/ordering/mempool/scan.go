package mempool

import "time"

const (
	// timePerVisit is charged for each entry that a scan visits. A visit takes under 100 ns,
	// so each kind of scan uses at most 5% of the event loop.
	timePerVisit = 2 * time.Microsecond
	// maxVisitBurst entries may be visited beyond that rate, so that short lists never wait.
	maxVisitBurst = 4096
	// timePerUncachedVisit is added for each placeholder after the first maxVisitBurst. Such a list
	// exceeds the processor's cache, and each of the six peers has one.
	timePerUncachedVisit = 16 * time.Microsecond
)

// scanBudget paces the scans of a list whose length a peer or a submitter controls. Any
// message can start a scan. With the budget, the visits in a second depend neither on the
// number of messages nor on that length: a longer list is scanned less often.
type scanBudget struct {
	// resumeAt is the earliest time of the next scan.
	resumeAt instant
}

func newScanBudget() scanBudget { return scanBudget{resumeAt: -never} }

func (c *Core) chargeScan(budget *scanBudget, visitCount int) {
	budget.resumeAt = max(budget.resumeAt, c.now-maxVisitBurst*timePerVisit) + time.Duration(visitCount)*timePerVisit
	c.visitCount += visitCount
}
