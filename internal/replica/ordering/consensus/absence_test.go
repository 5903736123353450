package consensus

import (
	"testing"
	"time"
)

// A returning pair's first votes can finalize a block that the leader proposed before it
// stopped. That restarts the silence of all peers, also that of a successor which stopped too.
func TestSuccessorThatStoppedWithTheLeaderIsSkipped(t *testing.T) {
	f := newFixture(t)
	blocks := f.makeChain(1, 2, nil)
	f.finalizeBlocks(blocks[0])
	f.receiveAllProbes()
	f.waitingSince = f.now
	for end := f.now.Add(2 * minAbsence); f.now.Before(end); {
		f.now = f.now.Add(10 * time.Millisecond)
		f.receiveProbe(3)
		f.receiveProbe(4)
	}
	f.waitingSince = time.Time{}
	f.receiveMessage(5, makeCertificate(makeSubject(Finalize, blocks[1])))
	f.receiveMessage(5, &BackfillBlock{Block: blocks[1]})
	f.receiveProbe(5)
	f.receiveProbe(6)
	f.core.Wake(f.now)
	f.expectTarget(3)
}
