package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/test/cluster"
)

func TestEveryCommandHasHelp(t *testing.T) {
	cluster.RunInParallel(t)
	if output := cluster.NewCommand(t, "--version").RequireSuccess(t); !regexp.MustCompile(`^custody \S+\narithmetic: \S`).MatchString(output) {
		t.Errorf("--version printed %q, expected the name, a version and the arithmetic", output)
	}
	help := cluster.NewCommand(t, "--help").RequireSuccess(t)
	for _, command := range strings.Fields("demo dev sign verify audit monitor bench setup status recover governance keys replica signer gateway") {
		if !strings.Contains(help, "\n  "+command+" ") {
			t.Errorf("--help does not list %s", command)
		}
		// A description follows its flag on the same line, or indented on the next.
		commandHelp := cluster.NewCommand(t, command, "--help").RequireSuccess(t)
		if flag := regexp.MustCompile(`(?m)^ +--\S+\n( {0,6}(-|\n)|\z)`).FindString(commandHelp); flag != "" {
			t.Errorf("%s has a flag without a description: %q", command, flag)
		}
	}
	cluster.NewCommand(t, "replica", "--config", "missing.toml").RequireFailure(t, `"level":"ERROR"`)
}

func checkAdminEndpoints(t *testing.T, running *cluster.Cluster) {
	for _, process := range running.ListProcesses() {
		expectedStatuses := map[string]int{"/healthz": http.StatusOK, "/metrics": http.StatusOK, "/debug/pprof/": http.StatusOK}
		if process.Role == "signer" {
			expectedStatuses["/debug/pprof/"] = http.StatusNotFound
		}
		for path, expected := range expectedStatuses {
			if status := sendHTTP(t, http.MethodGet, process.AdminURL+path, "", "").status; status != expected {
				t.Errorf("%s of %s: status %d, expected %d", path, process.Name, status, expected)
			}
		}
		cluster.WaitUntil(t, "readiness of "+process.Name, func() error {
			_, err := clusterstatus.FetchBody(t.Context(), process.AdminURL+"/readyz")
			return err
		})
	}
}

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(cluster.GetRepositoryRoot(t), path))
	cluster.RequireNoError(t, err)
	return string(data)
}

// checkDocumentedMetrics requires that a running process exports each metric
// that the alert rules or the operator's pages name.
func checkDocumentedMetrics(t *testing.T, running *cluster.Cluster) {
	monitorAddress := fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(t))
	monitor := &devnet.Process{
		Name: "monitor", LogFile: filepath.Join(t.TempDir(), "monitor.log"), AdminURL: "http://" + monitorAddress,
		Command: cluster.NewCommand(t, "monitor", "--policy", running.Manifest.PolicyFile, "--state", t.TempDir(), "--metrics-listen", monitorAddress).Arguments,
	}
	cluster.RequireNoError(t, monitor.Start())
	defer monitor.Kill()
	approver := startApprover(t, running)
	// A labelled metric appears with its first event.
	requireSignRefusal(t, running.Client, cluster.NewRequest(cluster.KeyCount), client.CodeUnknownKey)
	cluster.RequireNoError(t, running.GetParty(7).Pause())
	defer func() { cluster.RequireNoError(t, running.GetParty(7).Resume()) }()

	var names []string
	for _, path := range []string{"deploy/prometheus/alerts.yml", "docs/reference/metrics.md", "docs/runbook.md"} {
		names = append(names, regexp.MustCompile(`\bcustody_[a-z0-9_]*[a-z0-9]\b`).FindAllString(readRepositoryFile(t, path), -1)...)
	}
	if len(names) == 0 {
		t.Fatal("the files name no metric")
	}
	cluster.WaitUntil(t, "the documented metrics", func() error {
		running.Sign(t, cluster.NewRequest(0))
		var exported []byte
		for _, process := range append(running.GetParty(1).ListProcesses(), running.Gateway, monitor, approver) {
			metrics, err := clusterstatus.FetchBody(t.Context(), process.AdminURL+"/metrics")
			if err != nil {
				return err
			}
			exported = append(exported, metrics...)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).Match(exported) {
				return fmt.Errorf("no process exports %s", name)
			}
		}
		return nil
	})
}

func TestAlertsNameRunbookSections(t *testing.T) {
	rules, runbook := readRepositoryFile(t, "deploy/prometheus/alerts.yml"), strings.ToLower(readRepositoryFile(t, "docs/runbook.md"))
	sections := regexp.MustCompile(`(?m)runbook: (.+)$`).FindAllStringSubmatch(rules, -1)
	if alertCount := strings.Count(rules, "- alert:"); len(sections) != alertCount {
		t.Errorf("%d of %d alerts name a runbook section", len(sections), alertCount)
	}
	for _, section := range sections {
		if !strings.Contains(runbook, "\n## "+strings.ReplaceAll(section[1], "-", " ")+"\n") {
			t.Errorf("the runbook has no section %s", section[1])
		}
	}
}

func TestAlertsFireAtOneMinuteScrapeInterval(t *testing.T) {
	cluster.RunInParallel(t)
	requirePrograms(t, "promtool")
	runProgram(t, cluster.GetRepositoryRoot(t), "promtool", "check", "rules", "deploy/prometheus/alerts.yml")
	runProgram(t, cluster.GetRepositoryRoot(t), "promtool", "test", "rules", "deploy/prometheus/alerts_test.yml")
}
