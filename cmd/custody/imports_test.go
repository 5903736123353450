package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/purlane/custody/"

// listDependencies returns the sorted import paths of the package in directory
// and of all its dependencies, without modulePrefix. It omits other modules'
// packages, except for "testing".
func listDependencies(t *testing.T, directory string) []string {
	t.Helper()
	output, err := exec.Command("go", "list", "-deps", modulePrefix+directory).Output()
	if err != nil {
		t.Fatalf("list the dependencies of %s: %v", directory, err)
	}
	var dependencies []string
	for path := range strings.FieldsSeq(string(output)) {
		if name, isOwn := strings.CutPrefix(path, modulePrefix); isOwn || path == "testing" {
			dependencies = append(dependencies, name)
		}
	}
	if !slices.Contains(dependencies, directory) {
		t.Fatalf("got dependencies %v, expected them to include %s", dependencies, directory)
	}
	slices.Sort(dependencies)
	return dependencies
}

func TestBinaryLinksNoTestPackage(t *testing.T) {
	for _, name := range listDependencies(t, "cmd/custody") {
		if strings.HasPrefix(name, "test") || strings.HasSuffix(name, "test") || strings.HasSuffix(name, "/rfc9591") {
			t.Errorf("the binary links %s", name)
		}
	}
}

// The signer's own tests check its imports.
func TestImportBoundaries(t *testing.T) {
	for directory, expected := range map[string][]string{
		"receipt":            {"receipt"},
		"internal/consensus": {"internal/consensus", "internal/frost/curve", "internal/protocol"},
		"internal/frost":     {"internal/frost", "internal/frost/curve", "internal/protocol"},
		"internal/dkg":       {"internal/dkg", "internal/frost", "internal/frost/curve", "internal/protocol", "internal/status"},
	} {
		if actual := listDependencies(t, directory); !slices.Equal(actual, expected) {
			t.Errorf("%s is built from %v, expected exactly %v", directory, actual, expected)
		}
	}
}
