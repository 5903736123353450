package publiclog

import (
	"encoding/json"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/cluster"
)

const auditedSize = 50_000_000

// BenchmarkAuditCommand runs `custody audit` against a valid log, of about 8 GB,
// that this process serves at all seven URLs.
func BenchmarkAuditCommand(b *testing.B) {
	servers := logtest.NewCluster(b)
	servers.Serve(protocol.AllParties, servers.NewLog().ExtendTo(auditedSize, "benchmark-request").Publish())
	command := cluster.NewCommand(b, "audit", "--json", "--policy", writeTemporaryFile(b, "policy.txt", servers.PolicyText))
	for b.Loop() {
		var summary audit.Summary
		cluster.RequireNoError(b, json.Unmarshal([]byte(command.RequireSuccess(b)), &summary))
		if summary.Size != auditedSize {
			b.Fatalf("audited %d entries, expected %d", summary.Size, auditedSize)
		}
	}
	b.ReportMetric(float64(b.N)*auditedSize/b.Elapsed().Seconds(), "entries/s")
}
