package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/polling"
)

var (
	monitorCount = flag.Int("monitors", 0, "monitors that poll all parties once a second during each scenario")
	auditCount   = flag.Int("audits", 0, "audits that download the log again and again during each scenario")
)

// startReaders runs the public readers that the flags ask for. stop adds their figures to the result.
func (r *run) startReaders() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var readers sync.WaitGroup
	var finishedAuditCount atomic.Int64
	for range *auditCount {
		binary := cluster.GetBinary(r.t)
		readers.Go(func() {
			for ctx.Err() == nil {
				if exec.CommandContext(ctx, binary, "audit", "--policy", r.Manifest.PolicyFile).Run() == nil {
					finishedAuditCount.Add(1)
				}
			}
		})
	}
	var monitorOutput bytes.Buffer
	if *monitorCount > 0 {
		monitors := exec.CommandContext(ctx, cluster.GetProgram(r.t, "./test/monitorload"),
			"--policy", r.Manifest.PolicyFile, "--monitors", fmt.Sprint(*monitorCount), "--duration", "1h", "--json")
		monitors.Stdout = &monitorOutput
		monitors.Cancel = func() error { return monitors.Process.Signal(os.Interrupt) }
		readers.Go(func() { _ = monitors.Run() }) // It exits with 1 if any party was not current.
	}
	return func() {
		cancel()
		readers.Wait()
		if *auditCount > 0 {
			r.result.figures["finished_audits"] = finishedAuditCount.Load()
		}
		if *monitorCount > 0 {
			r.recordMonitors(monitorOutput.Bytes())
		}
	}
}

func (r *run) recordMonitors(output []byte) {
	var summary polling.Summary
	cluster.RequireNoError(r.t, json.Unmarshal(output, &summary))
	figures := r.result.figures
	figures["monitor_passes"] = int64(summary.PollCount)
	figures["monitor_p50_ms"], figures["monitor_p99_ms"] = int64(summary.P50MS), int64(summary.P99MS)
	figures["monitor_alerts"], figures["monitor_error_responses"] = 0, 0
	for kind, count := range summary.Failures {
		switch {
		case strings.HasPrefix(kind, "alert "):
			figures["monitor_alerts"] += int64(count)
		case strings.HasPrefix(kind, "cause: status "):
			figures["monitor_error_responses"] += int64(count)
		}
	}
}
