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

// isUnder reports whether the package is one of roots or is below one.
func isUnder(name string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(name+"/", root+"/") })
}

// TestImportBoundaries checks each package of the binary against the roots that
// its role may depend on, directly or not.
func TestImportBoundaries(t *testing.T) {
	common := []string{"receipt", "internal/protocol", "internal/crypto", "internal/tlog", "internal/network", "internal/platform"}
	allowedByRoot := map[string][]string{
		"receipt":           {"internal/crypto/curve"},
		"internal/platform": nil,
		"internal/protocol": {"receipt", "internal/crypto/curve"},
		"internal/crypto":   {"receipt", "internal/protocol"},
		"internal/network":  {"receipt", "internal/protocol", "internal/platform", "internal/crypto/curve"},

		"internal/signer":      append([]string{"internal/config"}, common...),
		"internal/coordinator": common,
		"internal/verify":      append([]string{"internal/governance"}, common...),
		"client":               append([]string{"internal/config", "internal/coordinator"}, common...),
		"internal/replica":     append([]string{"examples", "internal/config", "internal/coordinator", "internal/governance"}, common...),

		"internal/replica/ordering/consensus": {"receipt", "internal/protocol", "internal/crypto/curve", "internal/network/health"},
	}
	for _, name := range listDependencies(t, "cmd/custody") {
		for _, dependency := range listDependencies(t, name) {
			for root, allowed := range allowedByRoot {
				if own := []string{root}; isUnder(name, own) && !isUnder(dependency, own) && !isUnder(dependency, allowed) {
					t.Errorf("%s depends on %s, expected only packages under %s or %v", name, dependency, root, allowed)
				}
			}
		}
	}
}
