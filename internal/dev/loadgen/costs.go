package loadgen

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxWarmUp is the part of a schedule that the costs leave out, unless that is over a quarter.
	maxWarmUp = 2 * time.Second
	// verifySampleInterval keeps the sampling of ed25519.Verify under 0.5% of a core.
	verifySampleInterval = 25 * time.Millisecond
)

// Costs holds what a signature cost between the warm-up and the end of the schedule.
type Costs struct {
	// Backend names the curve arithmetic of this process.
	Backend string `json:"backend"`
	// VerifyMicroseconds is the median time of one crypto/ed25519.Verify during the load.
	VerifyMicroseconds float64 `json:"ed25519_verify_us"`
	// CPUMicroseconds is the CPU time of all measured processes for each receipt,
	// or 0 unless replicas and signers are among them.
	CPUMicroseconds float64 `json:"cpu_per_signature_us,omitempty"`
	Roles           []Usage `json:"roles,omitempty"`
	// StealPercent is the part of this machine's CPU time that its hypervisor withheld.
	StealPercent float64 `json:"steal_percent"`
	// Traffic is nil without Options.SDKMetrics.
	Traffic *Traffic `json:"per_signature,omitempty"`
}

// Traffic holds the SDK's counters, divided by the number of receipts.
type Traffic struct {
	Hedges float64 `json:"hedges"`
	Nonces float64 `json:"nonces"`
	// The bytes are those of the frames to and from all parties.
	SentBytes     float64 `json:"sent_bytes"`
	ReceivedBytes float64 `json:"received_bytes"`
}

// readTraffic returns the totals so far.
func readTraffic(metrics prometheus.Gatherer) (totals Traffic) {
	families, _ := metrics.Gather() // It returns the consistent families even with an error.
	for _, family := range families {
		for _, series := range family.GetMetric() {
			value := series.GetCounter().GetValue()
			switch family.GetName() {
			case "custody_client_sent_bytes_total":
				totals.SentBytes += value
			case "custody_client_received_bytes_total":
				totals.ReceivedBytes += value
			case "custody_coordinator_payouts_total":
				totals.Nonces += protocol.PayoutThreshold * value
				if series.GetLabel()[0].GetValue() == "hedge" {
					totals.Hedges += value
				}
			}
		}
	}
	return totals
}

// readMachineTimes returns zeros on systems without /proc.
func readMachineTimes() (stealSeconds, totalSeconds float64) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := filesystem.Stat()
	times := stat.CPUTotal
	return times.Steal, times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
}

// measureCosts measures from its call until ctx ends.
func measureCosts(ctx context.Context, options *Options, countReceipts func() int64) Costs {
	usage := startUsageMonitor(options.Processes)
	firstReceiptCount := countReceipts()
	firstSteal, firstTotal := readMachineTimes()
	var firstTraffic Traffic
	if options.SDKMetrics != nil {
		firstTraffic = readTraffic(options.SDKMetrics)
	}

	verifyTime := sampleVerifyTime(ctx)

	receiptCount := float64(countReceipts() - firstReceiptCount)
	costs := Costs{Backend: curve.DescribeBackend(), VerifyMicroseconds: float64(verifyTime) / float64(time.Microsecond), Roles: usage.stopSampling()}
	if steal, total := readMachineTimes(); total > firstTotal {
		costs.StealPercent = 100 * (steal - firstSteal) / (total - firstTotal)
	}
	if receiptCount == 0 {
		return costs
	}
	costs.divideUsage(receiptCount)
	if options.SDKMetrics != nil {
		last := readTraffic(options.SDKMetrics)
		costs.Traffic = &Traffic{
			Hedges:        (last.Hedges - firstTraffic.Hedges) / receiptCount,
			Nonces:        (last.Nonces - firstTraffic.Nonces) / receiptCount,
			SentBytes:     (last.SentBytes - firstTraffic.SentBytes) / receiptCount,
			ReceivedBytes: (last.ReceivedBytes - firstTraffic.ReceivedBytes) / receiptCount,
		}
	}
	return costs
}

func (c *Costs) divideUsage(receiptCount float64) {
	serverRoleCount, totalMicroseconds := 0, 0.0
	for i := range c.Roles {
		usage := &c.Roles[i]
		usage.CPUMicroseconds = usage.CPUSeconds * 1e6 / receiptCount
		if (usage.Role == RoleReplica || usage.Role == RoleSigner) && usage.ProcessCount > 0 {
			serverRoleCount++
		}
		totalMicroseconds += usage.CPUMicroseconds
	}
	if serverRoleCount == 2 {
		c.CPUMicroseconds = totalMicroseconds
	}
}

// sampleVerifyTime returns, when ctx ends, the median time of crypto/ed25519.Verify
// on a 300-byte message, the unit in which CPU figures compare across machines.
func sampleVerifyTime(ctx context.Context) time.Duration {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := privateKey.Public().(ed25519.PublicKey)
	message := make([]byte, 300)
	signature := ed25519.Sign(privateKey, message)
	var times []time.Duration
	for len(times) == 0 || wait.SleepFor(ctx, verifySampleInterval) == nil {
		// Only the second call is timed, since the first one fills the caches.
		isValid := ed25519.Verify(publicKey, message, signature)
		startedAt := time.Now()
		if !isValid || !ed25519.Verify(publicKey, message, signature) {
			panic("loadgen: crypto/ed25519 rejected its own signature")
		}
		times = append(times, time.Since(startedAt))
	}
	slices.Sort(times)
	return times[len(times)/2]
}
