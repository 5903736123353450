package docs

import (
	"io/fs"
	"regexp"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestUnitsWaitForTheClockAndKeepSecretsOutOfSwap(t *testing.T) {
	needsClock := regexp.MustCompile(`replica|gateway|approver`)
	for _, path := range listPages(t, "deploy/systemd/*.service") {
		patterns := []string{`MemorySwapMax=0`}
		if needsClock.MatchString(path) {
			// After= alone orders the units only if something else has started the other one.
			patterns = append(patterns, `Requires=systemd-time-wait-sync\.service`, `After=.*\bsystemd-time-wait-sync\.service`)
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile(`(?m)^` + pattern + `$`).Match(assert.RequireValue(fs.ReadFile(repository, path))) {
				t.Errorf("%s has no line that matches %s", path, pattern)
			}
		}
	}
}
