package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func TestIntegerOptionsAreDecimal(t *testing.T) {
	parseOptions := func(line string) (options commandLine, err error) {
		_, err = newParser(&options).Parse(strings.Fields(line))
		return options, err
	}
	accept := assert.RequireValue(parseOptions("bank accept --state s --last-batch 000010 r")).Bank.Accept
	reconcile := assert.RequireValue(parseOptions("reconcile --policy p --from 09 --to 0100 r")).Reconcile
	bench := assert.RequireValue(parseOptions("--log-level warn bench --dir d --duration 010s --batch 012")).Bench
	if accept.LastBatch != 10 || reconcile.From != 9 || *reconcile.To != 100 || bench.Batch != 12 || bench.Duration != 10*time.Second {
		t.Errorf("values are %d, %d, %d, %d and %s, expected 10, 9, 100, 12 and 10s", accept.LastBatch, reconcile.From, *reconcile.To, bench.Batch, bench.Duration)
	}
	for _, option := range []string{"0x10", "0b1", "0o7", "1_0", "1e3", "-1", "65536"} {
		_, err := parseOptions("replica --config c --cores=" + option)
		assert.CheckErrorText(t, err, "expected a decimal integer")
	}
}

func TestEmptyOptionValueIsRefused(t *testing.T) {
	for _, line := range []string{
		"monitor --policy p --state s --key k --expected-ids",
		"monitor --policy p --state s --key",
		"bank accept --state s --last-batch 1 r --history-hash",
		"sign f --policy",
		"cancel --key k id --expected",
		"audit --policy p --state",
		"setup check --policy p f --passphrase-file",
	} {
		for _, arguments := range [][]string{append(strings.Fields(line), ""), strings.Fields(line + "=")} {
			_, err := newParser(&commandLine{}).Parse(arguments)
			assert.CheckErrorText(t, err, "value is empty")
		}
	}
}

func TestEmptyElementOfListOptionIsRefused(t *testing.T) {
	for _, line := range []string{"monitor --policy p --state s --key", "reconcile --policy p r --key"} {
		for _, value := range []string{"a,", ",a", "a,,b"} {
			_, err := newParser(&commandLine{}).Parse(append(strings.Fields(line), value))
			assert.CheckErrorText(t, err, "empty element")
		}
	}
}

func TestRepeatedOptionIsRefused(t *testing.T) {
	const initLine = "bank init --state s --policy p --bank B --keys k "
	for _, line := range []string{
		initLine + "--paid a --paid b",
		initLine + "--no-earlier-payments --booked a --booked=b --last-batch 2",
		"monitor --policy p --state s --key k --expected-ids a --expected-ids b",
		"reconcile --policy p --to 1 --to 2 r",
	} {
		_, err := newParser(&commandLine{}).Parse(strings.Fields(line))
		assert.CheckErrorText(t, err, "more than once")
	}
	assert.RequireValue(newParser(&commandLine{}).Parse(strings.Fields(initLine + "--paid a --other-keys a --other-keys b")))
}

const (
	childVariable = "CUSTODY_TEST_RUN_COMMAND"
	// initVariable makes the command, but not its children, take itself for process 1.
	initVariable = "CUSTODY_TEST_IS_PROCESS_1"
)

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		if os.Getenv(initVariable) != "" && os.Unsetenv(initVariable) == nil {
			getProcessID = func() int { return 1 }
		}
		os.Exit(runCommand(os.Args[1:]))
	}
	removeStartupHook()
	suite.Run(m)
}

// runWithPipe writes text to the standard input of a command, waits until that is being
// read, and sends signal unless it is 0. It closes the pipe only if the command keeps reading.
func runWithPipe(t *testing.T, directory string, text []byte, signal syscall.Signal, line string) (exitCode int, output string) {
	command := exec.Command(assert.RequireValue(os.Executable()), strings.Fields(line)...)
	var buffer bytes.Buffer
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, append(os.Environ(), childVariable+"=1"), &buffer, &buffer
	pipe := assert.RequireValue(command.StdinPipe())
	assert.RequireNoError(t, command.Start())
	// The blank lines exceed the pipe's capacity. The write fails if the command refuses a pipe.
	_, _ = pipe.Write(append(text, bytes.Repeat([]byte("\n"), 2<<20)...))
	if signal != 0 {
		assert.RequireNoError(t, command.Process.Signal(signal))
	}
	defer time.AfterFunc(20*time.Second, func() { _ = pipe.Close() }).Stop()
	_ = command.Wait()
	return command.ProcessState.ExitCode(), buffer.String()
}

func TestCutPipeIsNotTakenForWholeInput(t *testing.T) {
	cluster, directory := logtest.NewCluster(t), t.TempDir()
	log := cluster.NewLog()
	index := log.AddRequest("key-0", "a")
	receiptLine := log.Publish().CreateReceipt(index).AppendJSON(nil)
	for name, content := range map[string][]byte{"policy": cluster.PolicyText, "keys": []byte("key-0")} {
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	const initLine = "bank init --state ledger --policy policy --bank B "
	for line, text := range map[string][]byte{
		"verify --policy policy /dev/stdin":                                         receiptLine,
		initLine + "--no-earlier-payments --keys /dev/stdin":                        []byte("key-0"),
		"governance propose --genesis g --out o freeze-keys --keys-file /dev/stdin": []byte("key-0"),
	} {
		if exitCode, output := runWithPipe(t, directory, text, syscall.SIGTERM, line); exitCode != 1 || !strings.Contains(output, "interrupted") {
			t.Errorf("%s: exit code is %d with %q, expected an interruption", line, exitCode, output)
		}
	}
	if exitCode, output := runWithPipe(t, directory, []byte("a"), 0, initLine+"--keys keys --paid /dev/stdin"); exitCode != 1 || !strings.Contains(output, "not a regular file") {
		t.Errorf("exit code of an import from a pipe is %d with %q, expected a refusal", exitCode, output)
	}
}

func TestCrashHasNoExitCode(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT} {
		if exitCode, _ := runWithPipe(t, t.TempDir(), nil, signal, "bank set-keys --state ledger --keys /dev/stdin"); exitCode != -1 {
			t.Errorf("exit code after %v is %d, expected termination by a signal", signal, exitCode)
		}
	}
}

func TestRequestIDThatPrintsTextIsNoSuccess(t *testing.T) {
	for line, expectedCode := range map[string]int{
		"cancel --key k -h": 1, "--log-level warn cancel --key k --version": 1, "bank return --state s --help": 1,
		"cancel --help": 0, "bank return -h": 0, "sign --dry-run --help": 0, "--version": 0, "help": 0, "help bank accept": 0,
	} {
		if exitCode, output := runWithPipe(t, t.TempDir(), nil, 0, line); exitCode != expectedCode {
			t.Errorf("%s: exit code is %d with %.100q, expected %d", line, exitCode, output, expectedCode)
		}
	}
}

func TestProcess1ReportsFatalSignal(t *testing.T) {
	t.Setenv(initVariable, "1")
	for signal, expectedCode := range map[syscall.Signal]int{syscall.SIGHUP: 129, syscall.SIGQUIT: 134, syscall.SIGABRT: 134, syscall.SIGTERM: 1} {
		if exitCode, _ := runWithPipe(t, t.TempDir(), nil, signal, "bank set-keys --state ledger --keys /dev/stdin"); exitCode != expectedCode {
			t.Errorf("exit code after %v is %d, expected %d", signal, exitCode, expectedCode)
		}
	}
}

func TestRuntimeFailureBeforeMainHasNoDecisionCode(t *testing.T) {
	for _, test := range []struct{ variable, value, expectedOutput string }{
		{"GOMEMLIMIT", "1GB", "fatal error: malformed GOMEMLIMIT"}, // The runtime knows only GiB.
		{"GODEBUG", "fips140=invalid", "panic: fips140"},
	} {
		t.Run(test.variable, func(t *testing.T) {
			t.Setenv(test.variable, test.value)
			exitCode, output := runWithPipe(t, t.TempDir(), nil, 0, "bank accept --state ledger --last-batch 0 missing")
			if exitCode != 1 || !strings.Contains(output, test.expectedOutput) {
				t.Errorf("exit code is %d with %q, expected 1 with %q", exitCode, output, test.expectedOutput)
			}
		})
	}
}
