package languages

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// database is a PostgreSQL server that listens only on a socket in its own directory. It has the example's table.
type database struct{ connection string }

func startDatabase(t *testing.T) database {
	if _, err := exec.LookPath("initdb"); err != nil {
		t.Skip(err)
	}
	// The server's user cannot enter t.TempDir, and a socket's path has at most 107 bytes.
	directory := assert.RequireValue(os.MkdirTemp("", "postgres"))
	t.Cleanup(func() { assert.RequireNoError(t, os.RemoveAll(directory)) })
	attributes := new(syscall.SysProcAttr)
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		const nobody = 65534
		attributes.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
		assert.RequireNoError(t, os.Chown(directory, nobody, nobody))
	}
	newCommand := func(program string, arguments ...string) *exec.Cmd {
		// The server's user may be unable to read a link in the PATH.
		command := exec.Command(assert.RequireValue(filepath.EvalSymlinks(assert.RequireValue(exec.LookPath(program)))), arguments...)
		command.Dir, command.SysProcAttr, command.Stderr = directory, attributes, t.Output()
		return command
	}
	assert.RequireNoError(t, newCommand("initdb", "--pgdata=data", "--username=test", "--auth=trust", "--no-sync", "--encoding=UTF8", "--no-locale").Run())
	server := newCommand("postgres", "-D", "data", "-k", directory, "-c", "listen_addresses=", "-c", "log_min_messages=fatal")
	assert.RequireNoError(t, server.Start())
	t.Cleanup(func() {
		assert.RequireNoError(t, server.Process.Signal(syscall.SIGINT))
		assert.RequireNoError(t, server.Wait())
	})
	started := database{"dbname=postgres user=test host=" + directory}
	cluster.WaitUntil(t, "PostgreSQL is ready", func() error { return exec.Command("pg_isready", "-d", started.connection).Run() })
	started.runQuery(t, string(assert.RequireValue(os.ReadFile(filepath.Join(cluster.GetRepositoryRoot(t), "examples/postgres/schema.sql")))))
	return started
}

func (d database) startWorker(t *testing.T, installed driver, options ...string) (kill func()) {
	worker := exec.Command("python3", append([]string{"examples/postgres/worker.py", "--database", d.connection}, options...)...)
	worker.Dir, worker.Env, worker.Stderr = installed.Directory, append(os.Environ(), installed.Environment...), t.Output()
	assert.RequireNoError(t, worker.Start())
	kill = sync.OnceFunc(func() {
		assert.RequireNoError(t, worker.Process.Kill())
		assert.CheckErrorText(t, worker.Wait(), "killed")
	})
	t.Cleanup(kill)
	return kill
}

func (d database) runQuery(t *testing.T, query string) string {
	return cluster.Command{Arguments: []string{"psql", "-XAtq", "-d", d.connection, "-c", query}, Environment: []string{"PGCLIENTENCODING=UTF8"}}.RequireSuccess(t)
}

func (d database) countRows(t *testing.T, condition string) int {
	return assert.RequireValue(strconv.Atoi(strings.TrimSpace(d.runQuery(t, "SELECT count(*) FROM payouts WHERE "+condition))))
}

// TestPostgresExamplePaysEachRowOnce kills workers at random times, and one after its rows are logged and before their receipts are stored.
func TestPostgresExamplePaysEachRowOnce(t *testing.T) {
	suite.RequirePythonModule(t, "psycopg")
	const rowCount, killCount = 2000, 6
	installed, table := installPython(t), startDatabase(t)
	running := cluster.Start(t, devnet.Options{KeyCount: 1})
	manifest := running.Manifest
	table.runQuery(t, fmt.Sprintf(`INSERT INTO payouts (request_id, key_id, amount, beneficiary, account, reference) SELECT 'invoice-' || n, 'key-0', n / 100.0, 'José', '%s', n FROM generate_series(1, %d) n;
		INSERT INTO payouts (request_id, key_id, amount, beneficiary, account) VALUES ('typo', 'key-0', 1, 'Typo', 'DE00370400440532013000')`, payeeAccount, rowCount))

	startWorker := func() (kill func()) {
		return table.startWorker(t, installed, "--gateway", manifest.Gateway.URL, "--token-file", manifest.Gateway.TokenFile, "--policy", manifest.PolicyFile)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range killCount {
		if round == killCount/2 {
			// This lock lets a worker select its rows and get their receipts, but not store them.
			unlockTable := table.lockTable(t, "SHARE")
			kill := startWorker()
			table.waitForSessions(t, 1, "wait_event_type = 'Lock' AND query LIKE 'UPDATE%'")
			kill()
			unlockTable()
		}
		// This lock holds both workers in their first transaction. A poll could miss all transactions of running workers.
		unlockTable := table.lockTable(t, "EXCLUSIVE")
		killFirst, killSecond := startWorker(), startWorker()
		table.waitForSessions(t, 2, "wait_event_type = 'Lock' AND query LIKE 'SELECT request_id%'")
		unlockTable()
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		killFirst()
		killSecond()
		// More debts keep the next workers busy on a fast machine.
		table.runQuery(t, fmt.Sprintf(`INSERT INTO payouts (request_id, key_id, amount, beneficiary, account, reference) SELECT 'invoice-' || n, 'key-0', n / 100.0, 'José', '%s', n FROM generate_series(%d, %d) n`,
			payeeAccount, (round+1)*rowCount+1, (round+2)*rowCount))
	}
	startWorker()
	startWorker()
	cluster.WaitUntil(t, "each row has an answer", func() error {
		if count := table.countRows(t, "receipt IS NULL AND refusal IS NULL"); count > 0 {
			return fmt.Errorf("%d rows have none", count)
		}
		return nil
	})
	if count := table.countRows(t, "refusal IS NOT NULL"); count != 1 || table.countRows(t, "beneficiary = 'Typo' AND refusal LIKE 'invalid_request: account%'") != 1 {
		t.Errorf("%d rows are refused, expected only the one with a wrong IBAN", count)
	}

	directory := t.TempDir()
	receiptsPath, keysPath, ledger := filepath.Join(directory, "receipts"), filepath.Join(directory, "keys"), filepath.Join(directory, "ledger")
	assert.RequireNoError(t, os.WriteFile(receiptsPath, []byte(table.runQuery(t, "SELECT receipt FROM payouts WHERE receipt IS NOT NULL")), 0o600))
	assert.RequireNoError(t, os.WriteFile(keysPath, []byte("key-0 debits "+debtorAccount), 0o600))
	// This fails if the log has a payout of the key that the table lacks.
	cluster.NewCommand(t, "reconcile", "--receipts-only", "--policy", manifest.PolicyFile, "--key", "key-0", receiptsPath).RequireSuccess(t)
	cluster.NewCommand(t, "bank", "init", "--state", ledger, "--policy", manifest.PolicyFile, "--bank", "BANKDEFF", "--keys", keysPath, "--no-earlier-payments").RequireSuccess(t)
	batchPath := cluster.NewCommand(t, "bank", "accept", "--state", ledger, "--last-batch", "0", receiptsPath).RequireSuccess(t)
	isPaid := map[string]bool{}
	for line := range strings.Lines(string(assert.RequireValue(os.ReadFile(strings.TrimSpace(batchPath))))) {
		payout := assert.RequireValue(receipt.ParseRecord([]byte(strings.TrimSpace(line))))
		if isPaid[payout.Reference] || fmt.Sprint(payout.Amount.MinorUnits) != payout.Reference {
			t.Fatalf("%+v is paid twice, or with a wrong amount", payout)
		}
		isPaid[payout.Reference] = true
	}
	if len(isPaid) != (killCount+1)*rowCount {
		t.Errorf("%d debts are paid, expected %d", len(isPaid), (killCount+1)*rowCount)
	}
}

// A generated ID would change if a debt were entered again after a restore.
func TestPostgresExampleRequiresRequestID(t *testing.T) {
	suite.RequireFull(t)
	query := fmt.Sprintf("INSERT INTO payouts (key_id, amount, beneficiary, account) VALUES ('key-0', 1, 'Ann', '%s')", payeeAccount)
	cluster.Command{Arguments: []string{"psql", "-Xq", "-d", startDatabase(t).connection, "-c", query}}.RequireFailure(t, `null value in column "request_id"`)
}

func TestPostgresExampleAnswersRowsBehindUnavailableOnes(t *testing.T) {
	suite.RequirePythonModule(t, "psycopg")
	installed, table, directory := installPython(t), startDatabase(t), t.TempDir()
	url := startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		var results []string
		for _, request := range requests {
			if request["request_id"] == "late-1" {
				time.Sleep(2 * time.Second) // The worker's transaction ends before this answer.
			}
			results = append(results, fmt.Sprintf(`{"error":{"code":%q,"detail":"scripted"}}`, request["reference"]))
		}
		fmt.Fprintf(response, `{"results":[%s]}`, strings.Join(results, ","))
	})
	// The server answers each row with the code in its reference.
	const insertion = "INSERT INTO payouts (request_id, key_id, amount, beneficiary, account, reference) SELECT '%s-' || n, 'key-0', 1, 'Ann', '', '%s' FROM generate_series(1, %d) n"
	table.runQuery(t, fmt.Sprintf(insertion, "a", "unavailable", 600))
	table.runQuery(t, fmt.Sprintf(insertion, "b", "limit_exceeded", 100))
	// These codes show a wrong --gateway, which concerns no row.
	table.runQuery(t, fmt.Sprintf(insertion, "a-route", "unknown_route", 1))
	table.runQuery(t, fmt.Sprintf(insertion, "a-method", "method_not_allowed", 1))
	table.runQuery(t, fmt.Sprintf(insertion, "late", "limit_exceeded", 1))
	tokenPath, policyPath := filepath.Join(directory, "token"), filepath.Join(directory, "policy.txt")
	assert.RequireNoError(t, os.WriteFile(tokenPath, []byte("token"), 0o600))
	assert.RequireNoError(t, os.WriteFile(policyPath, logtest.NewCluster(t).PolicyText, 0o600))
	table.startWorker(t, installed, "--gateway", url, "--token-file", tokenPath, "--policy", policyPath)
	cluster.WaitUntil(t, "exactly the refused rows have a refusal", func() error {
		if count := table.countRows(t, "(refusal IS NOT NULL) <> (reference = 'limit_exceeded')"); count > 0 {
			return fmt.Errorf("%d rows differ", count)
		}
		return nil
	})
}

// lockTable returns once a session holds the table's lock in mode.
func (d database) lockTable(t *testing.T, mode string) (unlockTable func()) {
	locker := exec.Command("psql", "-Xq", "-d", d.connection, "-c", "BEGIN; LOCK payouts IN "+mode+" MODE; SELECT pg_sleep(3600)")
	assert.RequireNoError(t, locker.Start())
	d.waitForSessions(t, 1, "wait_event = 'PgSleep'")
	return func() {
		d.runQuery(t, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
		assert.CheckErrorText(t, locker.Wait(), "exit status 1")
	}
}

func (d database) waitForSessions(t *testing.T, minCount int, condition string) {
	cluster.WaitUntil(t, "sessions with "+condition, func() error {
		if count := strings.Count(d.runQuery(t, "SELECT 1 FROM pg_stat_activity WHERE "+condition), "\n"); count < minCount {
			return fmt.Errorf("there are %d, expected at least %d", count, minCount)
		}
		return nil
	})
}
