package approvers

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/test/assert"
)

// merchantCount is the number of accounts that `custody bench --payouts` pays.
const merchantCount = 1_000_000

// BenchmarkService sends 12,000 single calls a second through a gateway for 20 s, with 30 ms between the
// parties. Except in the case Unneeded, every payout needs the approval service. Run it with -benchtime 1x.
func BenchmarkService(b *testing.B) {
	for _, c := range []struct {
		name, askAbove string
		ownMaxAmount   uint64
		listedCount    uint64
	}{{"Unneeded", "1000", 1000_00, 0}, {"Allowlist", "0", 0, merchantCount}, {"Endpoint", "0", 0, 0}, {"SecondRound", "1000", 0, merchantCount}} {
		b.Run(c.name, func(b *testing.B) {
			const keys = "key-{0..1999}"
			p := startPlatform(b, devnet.Options{KeyCount: 2000, RoundTrip: 30 * time.Millisecond})
			p.setRule(b, keys, governance.Limit{MaxAmount: c.ownMaxAmount, MaxDailyTotal: governance.Unlimited}, 1, p.createApprover(b, "service"))
			var accounts strings.Builder
			for merchant := range c.listedCount {
				fmt.Fprintf(&accounts, "key-*,%020d\n", merchant*0x9e3779b97f4a7c15)
			}
			// The first account is all zeros, which no allowlist takes, so the endpoint confirms it.
			_, listed, _ := strings.Cut(accounts.String(), "\n")
			p.writeFile(b, "service/accounts.csv", "key_id,account\n"+listed)
			service, table := p.startService(b, "service", p.startEndpoint(b))
			p.extendGatewayConfig(b, fmt.Sprintf("[[approvers]]\nkeys = [%q]\nask_above = { EUR = %q }\n%s", keys, c.askAbove, table))
			p.newCommand(b, "bench --dir . --via gateway --payouts --rate 6000 --duration 3s").RequireSuccess(b)
			for b.Loop() {
				reportLoad(b, p, service)
			}
		})
	}
}

func readMetric(process *devnet.Process, name string) float64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(assert.RequireValue(fetchText(process.AdminURL + "/metrics")))
	return assert.RequireValue(strconv.ParseFloat(match[1], 64))
}

func reportLoad(b *testing.B, p *platform, service *devnet.Process) {
	const cpuMetric, callMetric = "process_cpu_seconds_total", "custody_approver_call_seconds_count"
	measureCPU := func() (seconds [3]float64) {
		for _, process := range p.ListProcesses() {
			if process != p.Gateway {
				seconds[0] += readMetric(process, cpuMetric)
			}
		}
		return [3]float64{seconds[0], readMetric(p.Gateway, cpuMetric), readMetric(service, cpuMetric)}
	}
	before, callsBefore := measureCPU(), readMetric(service, callMetric)
	result := p.newCommand(b, "bench --dir . --via gateway --payouts --rate 12000 --duration 20s --json").Run(b)
	after := measureCPU()
	var report struct {
		ReceiptCount float64 `json:"receipt_count"`
		MissCount    float64 `json:"miss_count"`
		WrongCount   float64 `json:"wrong_count"`
		P50          float64 `json:"p50_ms"`
		P99          float64 `json:"p99_ms"`
		WorstP99     float64 `json:"worst_window_p99_ms"`
	}
	// A percentile that is a miss is null, which leaves these values.
	report.P50, report.P99, report.WorstP99 = math.Inf(1), math.Inf(1), math.Inf(1)
	if err := json.Unmarshal([]byte(result.Stdout), &report); err != nil || report.WrongCount > 0 {
		b.Fatalf("%v: %.2000s\n%s", err, result.Stdout, result.Stderr)
	}
	for unit, value := range map[string]float64{
		"ns/op": 0, "p50-ms": report.P50, "p99-ms": report.P99, "worst-ms": report.WorstP99, "misses": report.MissCount,
		"payouts/approval": report.ReceiptCount / max(readMetric(service, callMetric)-callsBefore, 1),
	} {
		b.ReportMetric(value, unit)
	}
	for i, unit := range []string{"parties-µs", "gateway-µs", "service-µs"} {
		b.ReportMetric((after[i]-before[i])*1e6/report.ReceiptCount, unit)
	}
}
