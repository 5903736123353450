package main

import (
	"os"
	"regexp"
	"testing"

	"golang.org/x/mod/modfile"

	"github.com/purlane/custody/test/assert"
)

// A Go version after 1.27 compiles only the scalar arithmetic, without an error.
func TestDocumentedProductionBuildsPinTheToolchain(t *testing.T) {
	const root = "../../"
	module := assert.RequireValue(modfile.Parse("go.mod", assert.RequireValue(os.ReadFile(root+"go.mod")), nil))
	if !regexp.MustCompile(`^1\.2[67]\.`).MatchString(module.Go.Version) {
		t.Fatalf("go.mod requires Go %s, but the vector arithmetic builds only with Go 1.26 and 1.27", module.Go.Version)
	}
	command := regexp.MustCompile(`(?:GOTOOLCHAIN=(\S+) )?GOEXPERIMENT=simd go (?:build|install)`)
	for _, path := range []string{"README.md", "docs/operations.md", "docs/reference/deployment.md"} {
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

func TestReadmeDemoUsesTheVectorArithmetic(t *testing.T) {
	readme := assert.RequireValue(os.ReadFile("../../README.md"))
	const expected = "GOEXPERIMENT=simd go run ./cmd/custody demo"
	if actual := regexp.MustCompile(`.*go run \S+ demo`).Find(readme); string(actual) != expected {
		t.Errorf("README.md starts the demo with %q, expected %q", actual, expected)
	}
}
