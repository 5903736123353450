// Command custody runs and operates a threshold payout signing service.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/platform/serverlog"
	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/signer/locked"
)

// commandLine lists the commands. Each is defined in the file of its name.
type commandLine struct {
	Version  kong.VersionFlag `help:"Print the version and exit."`
	LogLevel slog.Level       `help:"Lowest level to log: debug, info, warn or error." default:"info" placeholder:"LEVEL"`

	// Commands of the group "local".
	Demo  demoCommand  `cmd:"" group:"local" help:"Sign, verify and audit sample payouts on a temporary cluster."`
	Dev   devCommand   `cmd:"" group:"local" help:"Run seven parties and a gateway in the foreground."`
	Bench benchCommand `cmd:"" group:"local" help:"Send open-loop load to a test cluster, check every answer and report latency."`

	// Commands of the group "payouts".
	Verify         verifyCommand         `cmd:"" group:"payouts" help:"Verify a file of receipts, offline."`
	Sign           signCommand           `cmd:"" group:"payouts" help:"Sign a payout file and write its receipts."`
	ApprovePayouts approvePayoutsCommand `cmd:"" group:"payouts" help:"Review and approve payouts beyond a spending limit, offline."`
	Cancel         cancelCommand         `cmd:"" group:"payouts" help:"Make sure that a request ID is never signed, or get its receipt."`
	Withhold       withholdCommand       `cmd:"" group:"payouts" help:"Keep a signed payout's receipt out of the file for the bank."`
	Bank           bankCommand           `cmd:"" group:"payouts" help:"Decide which receipts a bank pays, and pay each payout once."`
	Reconcile      reconcileCommand      `cmd:"" group:"payouts" help:"Compare receipts with a day or a range of the log, and total them."`

	// Commands of the group "log".
	Lookup   lookupCommand   `cmd:"" group:"log" help:"Prove that a request ID is logged, cancelled, void or absent."`
	Audit    auditCommand    `cmd:"" group:"log" help:"Download the whole log and check it."`
	Monitor  monitorCommand  `cmd:"" group:"log" help:"Follow the log, and optionally some keys, and report forks."`
	Evidence evidenceCommand `cmd:"" group:"log" help:"Check a monitor's evidence of a fork, offline."`

	// Commands of the group "operations".
	Store      storeCommand      `cmd:"" group:"operations" help:"Check a replica's store, open an entry from it, or manage its archive."`
	Setup      setupCommand      `cmd:"" group:"operations" help:"Run the steps of the set-up ceremony."`
	Status     statusCommand     `cmd:"" group:"operations" help:"Show each party's height, lag, recovery state and suspicions."`
	Recover    recoverCommand    `cmd:"" group:"operations" help:"Let a stale replica vote when the cluster has no quorum without it."`
	Governance governanceCommand `cmd:"" group:"operations" help:"Propose, inspect, approve and submit changes of keys and submitters."`
	Keys       keysCommand       `cmd:"" group:"operations" help:"Create, list and export payout keys, verified against the log."`

	// Commands of the group "servers".
	Replica  replicaCommand  `cmd:"" group:"servers" help:"Run a party's replica: consensus, storage and the public log."`
	Signer   signerCommand   `cmd:"" group:"servers" help:"Run one of a party's signers, which hold its key shares."`
	Gateway  gatewayCommand  `cmd:"" group:"servers" help:"Serve the JSON signing API for one submitter."`
	Approver approverCommand `cmd:"" group:"servers" help:"Approve payouts to listed accounts, or those that the platform confirms."`
}

var commandGroups = kong.Groups{
	"local":      "Run a cluster on this machine:",
	"payouts":    "Sign and verify payouts:",
	"log":        "Check the public log:",
	"operations": "Operate a cluster:",
	"servers":    "Servers:",
}

// serverCommands log JSON. All other commands log text.
var serverCommands = []string{"replica", "signer", "gateway", "approver"}

// decidingCommands give exit code 2 a meaning.
var decidingCommands = []string{"bank", "cancel", "lookup", "reconcile"}

// negativeResult is a definitive answer that a script must not take for success.
type negativeResult string

func (r negativeResult) Error() string { return string(r) }

func (negativeResult) ExitCode() int { return 2 }

// init keeps main on the main thread until runCommand has raised the timer slack.
func init() { runtime.LockOSThread() }

func main() { os.Exit(runCommand(os.Args[1:])) }

// ignoreOtherCommands keeps the parser from building the commands that the first argument
// does not name, which takes a third of the time of a short command.
func ignoreOtherCommands(firstArgument string) kong.Option {
	var otherNames []string
	isNamed := false
	for field := range reflect.TypeFor[commandLine]().Fields() {
		if _, isCommand := field.Tag.Lookup("cmd"); !isCommand {
			continue
		}
		if strings.ToLower(field.Name) == firstArgument {
			isNamed = true
		} else {
			otherNames = append(otherNames, field.Name)
		}
	}
	if !isNamed {
		return kong.IgnoreFields()
	}
	return kong.IgnoreFields(`^commandLine\.(` + strings.Join(otherNames, "|") + `)$`)
}

func newParser(options *commandLine, parserOptions ...kong.Option) *kong.Kong {
	return kong.Must(options, append(append(parserOptions, listIntegerMappers()...),
		kong.Name("custody"),
		kong.Description("Threshold payout signing by seven parties, with a public transparency log."),
		kong.Vars{"version": "custody " + version.Get() + "\n" + curve.DescribeBackend()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.PostBuild(refuseEmptyValues),
		commandGroups,
	)...)
}

// abortOnCrash makes a panic, a fatal error, SIGQUIT and SIGABRT end the process by SIGABRT.
// The runtime would exit with 2, the code of a negativeResult. It dumps no core, which
// would hold tokens and payouts.
func abortOnCrash() error {
	debug.SetTraceback("crash")
	return locked.DisableCoreDumps()
}

// getProcessID is a variable for tests, which may be unable to create a PID namespace.
var getProcessID = os.Getpid

// runInChild is for process 1 of a PID namespace, such as a container's entry point. The kernel
// does not let that die by its own signal, and the runtime then exits with 2.
func runInChild(arguments []string) int {
	exitCode := 1
	executable, err := os.Executable()
	if err == nil {
		exitCode, err = process.RunChild(exec.CommandContext(context.Background(), executable, arguments...))
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "custody: run the command in a child of process 1: %v\n", err)
	}
	return exitCode
}

// mayBeDecisionCall takes arguments that have printed the help or the version. Beside other options, that
// flag may be a request ID, and exit code 0 would mean that the ID is cancelled or returned.
func mayBeDecisionCall(arguments []string) bool {
	options := slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool { return !strings.HasPrefix(argument, "-") })
	return len(options) > 1 && slices.ContainsFunc(arguments, func(argument string) bool { return slices.Contains(decidingCommands, argument) })
}

func runCommand(arguments []string) int {
	var options commandLine
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	} else if arguments[0] == "help" {
		arguments = append(slices.Clone(arguments[1:]), "--help")
	}
	parser := newParser(&options, ignoreOtherCommands(arguments[0]))
	parser.Exit = func(exitCode int) {
		if mayBeDecisionCall(arguments) {
			fmt.Fprintln(os.Stderr, "custody: nothing was done; put -- before a request ID or a file that starts with a hyphen")
			exitCode = 1
		}
		os.Exit(exitCode)
	}
	command, err := parser.Parse(arguments)
	if err != nil {
		fmt.Fprintf(os.Stderr, "custody: %v\nRun with --help for usage.\n", err)
		return 1
	}

	isServer := slices.Contains(serverCommands, command.Command())
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: options.LogLevel}))
	if isServer {
		process.DeferHangup()
		var flushLog func()
		logger, flushLog = serverlog.Start(options.LogLevel)
		defer flushLog()
	}
	slog.SetDefault(logger)

	if slices.Contains(decidingCommands, strings.Fields(command.Command())[0]) {
		if getProcessID() == 1 {
			return runInChild(arguments)
		}
		if err := abortOnCrash(); err != nil {
			logger.Warn("a crash may dump core", "error", err)
		}
	}
	removeStartupHook()
	if command.Command() == "replica" {
		if err := process.RaiseTimerSlack(); err != nil {
			logger.Warn("continuing with the default timer slack, which costs CPU time", "error", err)
		}
	}
	runtime.UnlockOSThread()

	// The first signal starts a graceful shutdown; a second one kills the process.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if slices.Contains([]string{"replica", "signer", "monitor"}, command.Command()) {
		process.IgnoreHangup(ctx, logger)
	}

	command.BindTo(ctx, (*context.Context)(nil))
	if err = command.Run(logger); err == nil {
		return 0
	}
	if isServer {
		logger.Error("stopped", "error", err)
	} else {
		fmt.Fprintf(os.Stderr, "custody: %v\n", err)
	}
	return process.GetExitCode(err)
}
