package receiptfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
	"github.com/purlane/custody/test/suite"
)

// Every line has a valid proof, as in a log whose replicas accepted any message.
func TestAllVerifiersJudgePayoutsAndCancellations(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log, cases := cluster.NewLog(), payoutcases.ListCases()
	firstIndex := log.GetSize()
	for _, test := range cases {
		log.AddMessage(payoutcases.KeyID, payoutcases.RequestID, []byte(test.Message))
	}
	valid, invalid := payoutcases.ListInstructions()
	instructions, salt := slices.Concat(valid, invalid), []byte(payoutcases.InstructionSalt)
	for _, instruction := range instructions {
		message := strings.Replace(payoutcases.Version4, payoutcases.InstructionHash, receipt.HashInstruction(salt, []byte(instruction)), 1)
		log.AddMessage(payoutcases.KeyID, payoutcases.RequestID, []byte(message))
	}
	log.AddMessage(payoutcases.KeyID, payoutcases.RequestID, []byte(strings.Replace(payoutcases.Version4, payoutcases.InstructionHash, receipt.HashInstruction(salt[1:], []byte(valid[0])), 1)))
	view := log.Publish()

	var content, expectedPayouts strings.Builder
	var verdicts []payoutcases.Verdict
	addLine := func(verdict payoutcases.Verdict, format string, object []byte) {
		fmt.Fprintf(&content, format+"\n", object)
		verdicts = append(verdicts, verdict)
	}
	for i, test := range cases {
		addLine(test.Verdict, "%s", view.CreateReceipt(firstIndex+uint64(i)).AppendJSON(nil))
		if test.Verdict == payoutcases.Payout {
			expectedPayouts.WriteString(test.Message + "\n")
		}
	}
	encodeWithInstruction := func(position int, instruction string, salt []byte) []byte {
		signed := view.CreateReceipt(firstIndex + uint64(position))
		signed.Instruction, signed.InstructionSalt = []byte(instruction), salt
		return signed.AppendJSON(nil)
	}
	for i, instruction := range instructions {
		line, verdict := encodeWithInstruction(len(cases)+i, instruction, salt), payoutcases.Invalid
		if i < len(valid) {
			// The record is the union of both objects, which encoding/json sorts by name.
			var members map[string]string
			assert.RequireNoError(t, errors.Join(json.Unmarshal([]byte(payoutcases.Record), &members), json.Unmarshal([]byte(instruction), &members)))
			expectedPayouts.Write(append(assert.RequireValue(json.Marshal(members)), '\n'))
			verdict = payoutcases.Payout
		}
		addLine(verdict, "%s", line)
	}
	whole := encodeWithInstruction(len(cases), valid[0], salt)
	for _, line := range [][]byte{
		encodeWithInstruction(len(cases), valid[1], salt), encodeWithInstruction(len(cases), valid[0], []byte("another 16 bytes")), encodeWithInstruction(0, valid[0], salt),
		encodeWithInstruction(len(cases), valid[0][1:], slices.Concat(salt, []byte("{"))), encodeWithInstruction(len(cases), valid[0], nil),
		encodeWithInstruction(len(cases)+len(instructions), valid[0], salt[1:]),
		regexp.MustCompile(`,"instruction_salt":"[^"]*"`).ReplaceAll(whole, nil), regexp.MustCompile(`("instruction\w*":")[^"]*`).ReplaceAll(whole, []byte("$1")),
	} {
		addLine(payoutcases.Invalid, "%s", line)
	}
	signed := view.CreateReceipt(firstIndex)
	addLine(payoutcases.Payout, `{"receipt": %s}`, signed.AppendJSON(nil))
	addLine(payoutcases.Invalid, `{"message":"cGF5",%s`, signed.AppendJSON(nil)[1:])
	addLine(payoutcases.Invalid, "%s", (&receipt.Cancellation{RequestID: signed.RequestID, Entry: signed.Entry, Proof: signed.Proof}).AppendJSON(nil))
	entry := (&receipt.CancellationEntry{KeyID: []byte("key-0"), RequestID: []byte("c"), SubmitterID: []byte("s")}).Append(nil)
	cancellation := receipt.Cancellation{RequestID: "c", Entry: entry, Proof: receipt.Proof{Checkpoint: cluster.SignCheckpoint(1, receipt.HashLeaf(entry), logtest.Quorum, time.Now())}}
	addLine(payoutcases.Opaque, "%s", cancellation.AppendJSON(nil))
	addLine(payoutcases.Opaque, `{"cancellation":%s}`, cancellation.AppendJSON(nil))
	addLine(payoutcases.Invalid, `{"receipt":%s}`, cancellation.AppendJSON(nil))
	addLine(payoutcases.Invalid, `{"cancellation":%s}`, signed.AppendJSON(nil))
	cancellation.RequestID = "d"
	addLine(payoutcases.Invalid, "%s", cancellation.AppendJSON(nil))

	for name, runVerifier := range listVerifiers(t, cluster, content.String()) {
		t.Run(name, func(t *testing.T) {
			for _, flags := range [][]string{nil, {"--payouts"}} {
				var expectedLines []int
				for i, verdict := range verdicts {
					if verdict == payoutcases.Invalid || verdict != payoutcases.Payout && flags != nil {
						expectedLines = append(expectedLines, i+1)
					}
				}
				payouts, failures := runVerifier(t, flags...)
				checkFailedLines(t, failures, expectedLines...)
				if flags != nil && payouts != expectedPayouts.String() {
					t.Errorf("payouts are\n%s\nexpected\n%s", payouts, &expectedPayouts)
				}
			}
		})
	}
}

// Anybody can alter the parts of a receipt's line that no signature covers.
func TestAllVerifiersJudgeAlteredProofs(t *testing.T) {
	cluster := logtest.NewCluster(t)
	line := string(cluster.NewLog().ExtendTo(300, "a").Publish().CreateReceipt(200).AppendJSON(nil))
	addExtra := func(text string) string { return strings.Replace(line, `@v1\n`, `@v1\n`+text+`\n`, 1) }
	addSignatures := func(text string) string { return strings.TrimSuffix(line, `"}`) + text + `"}` }
	addSignatureCount := func(totalCount int) string {
		var text strings.Builder
		for i := range totalCount - strings.Count(line, "— ") {
			fmt.Fprintf(&text, `— other-%d AAAAAAAA\n`, i)
		}
		return addSignatures(text.String())
	}
	addNoteSize := func(totalSize int) string {
		var parsed receipt.Receipt
		assert.RequireNoError(t, parsed.UnmarshalJSON([]byte(line)))
		return addSignatures("— " + strings.Repeat("n", totalSize-len(parsed.Proof.Checkpoint)-len("—  AAAAAAAA\n")) + ` AAAAAAAA\n`)
	}
	valid := []string{
		line, addExtra("extra AAAA"), addExtra("extra "), addSignatureCount(64), addNoteSize(receipt.MaxNoteSize),
		addSignatures(`— a\ufeffb AAAAAAA=\n`), addSignatures("— a\u007fb AAAAAAAA\\n"), "\u0085" + line, "{\r" + line[1:],
	}
	invalid := []string{
		addExtra("extra AAB="), addExtra("extra ?"), addExtra("extra AAA"), addSignatureCount(65), addNoteSize(receipt.MaxNoteSize + 1),
		addSignatures(`— a\u0001b AAAAAAAA\n`), addSignatures(`— a+b AAAAAAAA\n`), addSignatures(`— a\u0085b AAAAAAAA\n`),
		addSignatures(`— a\u2028b AAAAAAAA\n`), addSignatures(`— a AAAAAA==\n`), addSignatures(`— a AAAAAAB=\n`),
		addSignatures("— a\xffb AAAAAAAA\\n"), addSignatures(`— \ud800 AAAAAAAA\n— \ud801 AAAAAAAA\n`),
		"\ufeff" + line, "{\u00a0\"receipt\":" + line + "}", line + "\r" + line,
	}
	var expectedLines []int
	for i := range invalid {
		expectedLines = append(expectedLines, len(valid)+i+1)
	}
	for name, runVerifier := range listVerifiers(t, cluster, strings.Join(slices.Concat(valid, invalid), "\n")) {
		t.Run(name, func(t *testing.T) {
			_, failures := runVerifier(t)
			checkFailedLines(t, failures, expectedLines...)
		})
	}
}

func TestAllVerifiersReadUTF16(t *testing.T) {
	cluster := logtest.NewCluster(t)
	line := string(cluster.NewLog().ExtendTo(300, "a").Publish().CreateReceipt(200).AppendJSON(nil))
	// The valid lines exceed one read of the file.
	const validCount = 100
	text := strings.Repeat(line+"\r\n", validCount) + "\ufeff" + line + "\n{}"
	for _, byteOrder := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		content := assert.RequireValue(unicode.UTF16(byteOrder, unicode.UseBOM).NewEncoder().String(text))
		for name, runVerifier := range listVerifiers(t, cluster, content) {
			t.Run(name, func(t *testing.T) {
				_, failures := runVerifier(t)
				checkFailedLines(t, failures, validCount+1, validCount+2)
			})
		}
	}
}

// verifyFunc verifies a file that has an invalid line, with the flags of `custody verify`.
type verifyFunc func(t *testing.T, flags ...string) (payouts, failures string)

func listVerifiers(t *testing.T, cluster *logtest.Cluster, content string) map[string]verifyFunc {
	policyPath, path := filepath.Join(t.TempDir(), "policy.txt"), filepath.Join(t.TempDir(), "receipts.jsonl")
	assert.RequireNoError(t, os.WriteFile(policyPath, cluster.PolicyText, 0o600))
	assert.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return map[string]verifyFunc{
		"Go": func(t *testing.T, flags ...string) (string, string) {
			var payouts, failures strings.Builder
			options := Options{Failures: &failures}
			if len(flags) > 0 {
				options.Payouts = &payouts
			}
			if len(flags) > 1 {
				options.CheckPayout = func(payout *receipt.Payout) error { return payout.CheckExecution(flags[1], time.Now()) }
			}
			_, err := VerifyFile(t.Context(), cluster.Policy, path, options)
			assert.CheckErrorText(t, err, "receipts are invalid")
			return payouts.String(), failures.String()
		},
		"JavaScript": func(t *testing.T, flags ...string) (string, string) {
			return runCommand(t, exec.Command("node", append([]string{"../../../examples/verify-receipts.mjs", policyPath, path}, flags...)...))
		},
		"Python": func(t *testing.T, flags ...string) (string, string) {
			suite.RequirePythonModule(t, "cryptography")
			command := exec.Command("python3", append([]string{"-B", "-m", "custody_client", policyPath, path}, flags...)...)
			command.Dir = "../../../clients/python"
			return runCommand(t, command)
		},
	}
}

func runCommand(t *testing.T, command *exec.Cmd) (payouts, failures string) {
	if command.Err != nil {
		t.Skip(command.Err)
	}
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	assert.CheckErrorText(t, command.Run(), "exit status 1")
	return stdout.String(), stderr.String()
}

func checkFailedLines(t *testing.T, failures string, expectedLines ...int) {
	t.Helper()
	var lines []int
	for _, match := range regexp.MustCompile(`(?m)^(?:\S+: )?line (\d+): `).FindAllStringSubmatch(failures, -1) {
		lines = append(lines, assert.RequireValue(strconv.Atoi(match[1])))
	}
	if !slices.Equal(lines, expectedLines) {
		t.Errorf("lines %v failed, expected %v:\n%s", lines, expectedLines, failures)
	}
}

func TestAllVerifiersCheckBankDateAndReplacements(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog()
	firstIndex := log.GetSize()
	payouts := []receipt.Payout{
		{ExecutingBank: "BANKDEFF", PayBy: "2999-01-01"}, {ExecutingBank: "bankdeffXXX"},
		{ExecutingBank: "BANKGB2L"}, {}, {ExecutingBank: "BANKDEFF", PayBy: "2020-01-01"}, {ExecutingBank: "BANKDEFF", Replaces: "0"},
	}
	for i, payout := range payouts {
		payout.RequestID, payout.KeyID, payout.Beneficiary = strconv.Itoa(i), "key-0", "A"
		payout.Amount = receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}
		log.AddMessage(payout.KeyID, payout.RequestID, assert.RequireValue(payout.BuildMessage()))
	}
	view := log.Publish()
	var content []byte
	createReceipt := func(offset uint64) *receipt.Receipt { return view.CreateReceipt(firstIndex + offset) }
	addLine := func(offset uint64, edit func(*receipt.Receipt)) {
		signed := createReceipt(offset)
		edit(signed)
		content = append(signed.AppendJSON(content), '\n')
	}
	for offset := range uint64(len(payouts)) {
		addLine(offset, func(*receipt.Receipt) {})
	}
	addLine(5, func(r *receipt.Receipt) { r.Replaced = createReceipt(0) })
	// Lines 8 to 13 are not authentic.
	addLine(5, func(r *receipt.Receipt) { r.Replaced = createReceipt(1) })
	addLine(1, func(r *receipt.Receipt) { r.Replaced = createReceipt(0) })
	addLine(5, func(r *receipt.Receipt) {
		r.Replaced = createReceipt(0)
		r.Replaced.Signature[0] ^= 1
	})
	addLine(5, func(r *receipt.Receipt) {
		r.Replaced = createReceipt(0)
		r.Replaced.Replaced = createReceipt(0)
	})
	noteLines := bytes.SplitAfter(view.Note, []byte("\n"))
	addLine(0, func(r *receipt.Receipt) { r.Proof.Checkpoint = slices.Concat(view.Note, noteLines[5]) })
	addLine(0, func(r *receipt.Receipt) { r.Proof.Checkpoint = slices.Concat(slices.Delete(noteLines, 5, 6)...) })

	for name, runVerifier := range listVerifiers(t, cluster, string(content)) {
		t.Run(name, func(t *testing.T) {
			_, failures := runVerifier(t)
			checkFailedLines(t, failures, 8, 9, 10, 11, 12, 13)
			if !strings.Contains(failures, "policy may be out of date") || !strings.Contains(failures, "custody setup update") {
				t.Errorf("the failure of line 13 does not name the policy update:\n%s", failures)
			}
			_, failures = runVerifier(t, "--payouts")
			checkFailedLines(t, failures, 6, 7, 8, 9, 10, 11, 12, 13)
			_, failures = runVerifier(t, "--bank", "BANKDEFF")
			checkFailedLines(t, failures, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)
		})
	}
}
