package membership

import (
	"regexp"
	"strings"
	"testing"

	"github.com/purlane/custody/test/cluster"
)

var markPattern = regexp.MustCompile(`append (\+[0-9a-f]+@([0-9]+)) `)

func (b *documentedBank) recordReturnWithMark(expectedCode int, options ...string) (mark, logSize string) {
	b.t.Helper()
	result := cluster.NewCommand(b.t, append([]string{"bank", "return", "--state", b.ledger}, options...)...).Run(b.t)
	match := markPattern.FindStringSubmatch(result.Stderr)
	if result.ExitCode != expectedCode || match == nil {
		b.t.Fatalf("%q: result is %+v, expected exit code %d and a mark", options, result, expectedCode)
	}
	return match[1], match[2]
}

func TestMarksStopARestoredLedgerInAQuietLog(t *testing.T) {
	cluster.RunInParallel(t)
	f := startFixture(t, 1)
	b := f.createDocumentedBank("BANKDEFF", "key-0", "--no-earlier-payments")
	signRows := func(requestIDs ...string) string {
		var rows string
		for _, requestID := range requestIDs {
			rows += formatRow(requestID, requestID, b.name, "")
		}
		return f.signRows(f.Endpoint, rows, 0, " signed")
	}
	b.acceptFile(signRows("booked"), 0, "1 accepted,")
	receiptsFile := signRows("stopped", "other")
	f.requireResult(0, "2 accepted,", b.buildRunArguments("accept", receiptsFile)...)
	backup := b.takeBackup()
	lostMark, logSize := b.recordReturnWithMark(0, "stopped")
	b.restoreBackup(backup)
	newMark, _ := b.recordReturnWithMark(0, "other")

	// 20,000 marks exceed the size of an argument.
	b.historyHash = "@" + f.writeFile("hash", "\ufeff"+b.historyHash+"\n"+lostMark+strings.Repeat(newMark, 20_000)+"\r\n")
	accept := b.buildRunArguments("accept", "--unbooked-batch", "2", receiptsFile)
	f.requireResult(1, "it lacks 1 of the", accept...)
	f.requireResult(1, "it lacks 1 of the", "bank", "accept", "--state", b.ledger, "--last-batch", "1", "--no-history-hash", "--history-hash", lostMark, receiptsFile)

	// set-keys has not seen the stored marks, so a hash that it printed would erase them.
	narrowed := cluster.NewCommand(t, "bank", "set-keys", "--state", b.ledger, "--keys", f.writeFile("keys", "key-1")).Run(t)
	if !strings.Contains(narrowed.Stderr, "the empty batch 3") || regexp.MustCompile(`[0-9a-f]{64}`).MatchString(narrowed.Stdout+narrowed.Stderr) {
		t.Errorf("the result of set-keys is %+v, expected an empty batch and no history hash", narrowed)
	}

	// The ledger has listed "booked" after log size 1, so its repeated return has lapsed.
	b.restoreBackup(backup)
	b.recordReturnWithMark(1, "--log-size", "1", "booked", "other")
	if mark, _ := b.recordReturnWithMark(0, "--log-size", logSize, "stopped"); mark != lostMark {
		t.Errorf("the repeated return has the mark %s, expected %s", mark, lostMark)
	}
	f.requireResult(0, `omits "stopped"`, accept...)
	f.requireResult(1, "value is empty", "bank", "accept", "--state", b.ledger, "--last-batch", "0", "--history-hash", "@"+f.writeFile("empty", "\n"), receiptsFile)
}
