package receipt_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// programRunner runs the command of another verifier, and returns all of its output.
type programRunner func(arguments ...string) (output string, err error)

func runWithOtherVerifiers(t *testing.T, check func(*testing.T, programRunner)) {
	for name, program := range map[string][]string{"JavaScript": {"node", "../../examples/verify-receipts.mjs"}, "Python": {"python3", "-B", "-m", "custody_client"}} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(program[0]); err != nil {
				t.Skip(err)
			}
			if name == "Python" {
				suite.RequirePythonModule(t, "cryptography")
			}
			check(t, func(arguments ...string) (string, error) {
				command := exec.Command(program[0], slices.Concat(program[1:], arguments)...)
				command.Dir = "../clients/python"
				output, err := command.CombinedOutput()
				return string(output), err
			})
		})
	}
}

func TestOtherVerifiersAgreeWithVerifier(t *testing.T) {
	runWithOtherVerifiers(t, checkAgreementWithVerifier)
}

func checkAgreementWithVerifier(t *testing.T, runProgram programRunner) {
	f, directory := newFixture(t), t.TempDir()
	runExample := func(receipts []byte) (output string, err error) {
		for name, content := range map[string][]byte{"policy": f.PolicyText, "receipts": receipts} {
			if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		return runProgram(filepath.Join(directory, "policy"), filepath.Join(directory, "receipts"))
	}
	valid := []byte("\ufeff")
	for _, r := range f.listValidReceipts() {
		valid = append(r.AppendJSON(valid), "\r\n\r\n"...)
	}
	if output, err := runExample(valid); err != nil || output != "4 of 4 receipts are valid\n" {
		t.Errorf("valid receipts: got error %v and output %q", err, output)
	}
	if output, err := runExample(nil); err == nil {
		t.Errorf("empty file: got output %q, expected a failure", output)
	}
	mixed, tests := valid, f.listInvalidReceipts(t)
	for _, test := range tests {
		mixed = append(test.AppendJSON(mixed), '\n')
	}
	if output, err := runExample(mixed); err == nil || !strings.Contains(output, fmt.Sprintf("4 of %d receipts are valid", 4+len(tests))) {
		t.Errorf("invalid receipts: got error %v and output %s", err, output)
	}
}

func TestOtherVerifiersRefuseRepeatedMembersKeysAndBanks(t *testing.T) {
	runWithOtherVerifiers(t, checkRepetitionsAreRefused)
}

func checkRepetitionsAreRefused(t *testing.T, runProgram programRunner) {
	policyText, path := string(newFixture(t).PolicyText), filepath.Join(t.TempDir(), "policy")
	for expected, test := range map[string]struct {
		policyText string
		flags      []string
	}{
		"repeats a member":   {policyText: regexp.MustCompile(`(?m)^group .*( \S+)$`).ReplaceAllString(policyText, "$0$1")},
		"repeats a key":      {policyText: policyText + regexp.MustCompile(`(?m)^witness .*\n`).FindString(policyText)},
		"--bank is repeated": {policyText, []string{"--bank", "A", "--bank", "B"}},
	} {
		assert.RequireNoError(t, os.WriteFile(path, []byte(test.policyText), 0o600))
		output, err := runProgram(append([]string{path, os.DevNull}, test.flags...)...)
		if err == nil || !strings.Contains(output, expected) {
			t.Errorf("got error %v and output %q, expected %q", err, output, expected)
		}
	}
}
