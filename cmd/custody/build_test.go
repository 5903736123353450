package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/mod/modfile"

	"github.com/purlane/custody/test/assert"
)

// A later Go version compiles only the scalar arithmetic, without an error.
func TestDocumentedProductionBuildsPinTheToolchain(t *testing.T) {
	const root = "../../"
	module := assert.RequireValue(modfile.Parse("go.mod", assert.RequireValue(os.ReadFile(root+"go.mod")), nil))
	if !strings.HasPrefix(module.Go.Version, "1.26.") {
		t.Fatalf("go.mod requires Go %s, but the vector backend builds only with Go 1.26", module.Go.Version)
	}
	command := regexp.MustCompile(`(?:GOTOOLCHAIN=(\S+) )?GOEXPERIMENT=simd go (?:build|install)`)
	for _, path := range []string{"README.md", "docs/operations.md", "docs/design/arithmetic.md"} {
		matches := command.FindAllStringSubmatch(string(assert.RequireValue(os.ReadFile(root+path))), -1)
		if len(matches) == 0 {
			t.Errorf("%s has no production build", path)
		}
		for _, match := range matches {
			if match[1] != "go"+module.Go.Version {
				t.Errorf("%s has %q, expected GOTOOLCHAIN=go%s before it", path, match[0], module.Go.Version)
			}
		}
	}
}
