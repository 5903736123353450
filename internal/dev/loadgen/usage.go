package loadgen

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

// The roles that the CPU time of a signature must include.
const (
	RoleReplica = "replica"
	RoleSigner  = "signer"
)

const (
	sampleInterval = time.Second
	maxMetricsSize = 8 << 20
)

// Process is a process whose CPU time and memory a run measures: on this machine
// by PID, or on any machine by the base URL of its admin listener.
type Process struct {
	Role     string
	PID      int
	AdminURL string
}

// Usage is the resource use of the processes of one role during a run.
type Usage struct {
	Role string `json:"role"`
	// ProcessCount counts the processes that were sampled at least twice.
	ProcessCount    int     `json:"process_count"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	CPUMicroseconds float64 `json:"cpu_per_signature_us"`
	// PeakRSSBytes is the largest sample of any one process.
	PeakRSSBytes      int64 `json:"peak_rss_bytes"`
	FailedSampleCount int   `json:"failed_sample_count"`
}

type sample struct {
	cpuSeconds float64
	rssBytes   int64
}

func (p Process) readSample() (sample, error) {
	if p.AdminURL != "" {
		return scrapeSample(p.AdminURL)
	}
	process, err := procfs.NewProc(p.PID)
	if err != nil {
		return sample{}, err
	}
	stat, err := process.Stat()
	return sample{stat.CPUTime(), int64(stat.ResidentMemory())}, err
}

func scrapeSample(adminURL string) (sample, error) {
	response, err := (&http.Client{Timeout: sampleInterval}).Get(strings.TrimRight(adminURL, "/") + "/metrics")
	if err != nil {
		return sample{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsSize))
	if err != nil {
		return sample{}, err
	}
	cpu, rss := families["process_cpu_seconds_total"].GetMetric(), families["process_resident_memory_bytes"].GetMetric()
	if len(cpu) != 1 || len(rss) != 1 {
		return sample{}, fmt.Errorf("%s has %d CPU and %d memory metrics, expected 1 of each", adminURL, len(cpu), len(rss))
	}
	return sample{cpu[0].GetCounter().GetValue(), int64(rss[0].GetGauge().GetValue())}, nil
}

// processUsage accumulates the samples of one process.
type processUsage struct {
	Usage
	previous *sample
}

func (u *processUsage) addSample(current sample, err error) {
	if err != nil {
		u.FailedSampleCount++
		return
	}
	if u.previous != nil {
		u.ProcessCount = 1
		u.CPUSeconds += current.cpuSeconds
		// A lower counter belongs to a restarted process, and counts in full.
		if current.cpuSeconds >= u.previous.cpuSeconds {
			u.CPUSeconds -= u.previous.cpuSeconds
		}
	}
	u.previous, u.PeakRSSBytes = &current, max(u.PeakRSSBytes, current.rssBytes)
}

// usageMonitor samples processes periodically, so that one that ends during the
// run still counts.
type usageMonitor struct {
	usages   []processUsage
	stopped  chan struct{}
	samplers sync.WaitGroup
}

// startUsageMonitor returns after the first sample of each process.
func startUsageMonitor(processes []Process) *usageMonitor {
	m := &usageMonitor{usages: make([]processUsage, len(processes)), stopped: make(chan struct{})}
	var firstSamples sync.WaitGroup
	firstSamples.Add(len(processes))
	for i, process := range processes {
		usage := &m.usages[i]
		usage.Role = process.Role
		m.samplers.Go(func() {
			usage.addSample(process.readSample())
			firstSamples.Done()
			for isLast := false; !isLast; {
				select {
				case <-m.stopped:
					isLast = true
				case <-time.After(sampleInterval):
				}
				usage.addSample(process.readSample())
			}
		})
	}
	firstSamples.Wait()
	return m
}

// stopSampling takes the last samples and returns the sums by role.
func (m *usageMonitor) stopSampling() (roles []Usage) {
	close(m.stopped)
	m.samplers.Wait()
	for _, usage := range m.usages {
		i := slices.IndexFunc(roles, func(role Usage) bool { return role.Role == usage.Role })
		if i < 0 {
			roles = append(roles, usage.Usage)
			continue
		}
		roles[i].ProcessCount += usage.ProcessCount
		roles[i].CPUSeconds += usage.CPUSeconds
		roles[i].FailedSampleCount += usage.FailedSampleCount
		roles[i].PeakRSSBytes = max(roles[i].PeakRSSBytes, usage.PeakRSSBytes)
	}
	return roles
}
