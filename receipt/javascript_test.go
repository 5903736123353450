package receipt_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestJavaScriptExampleRefusesRepeatedMembersKeysAndBanks(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not installed")
	}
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
		output, err := exec.Command("node", append([]string{"../examples/verify-receipts.mjs", path, os.DevNull}, test.flags...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("got error %v and output %q, expected %q", err, output, expected)
		}
	}
}
