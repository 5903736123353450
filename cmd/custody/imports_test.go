package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/purlane/custody/"

// listDependencies maps each package of the binary to its direct and indirect
// dependencies, without modulePrefix. It omits other modules' packages, except
// for "testing".
func listDependencies(t *testing.T) map[string][]string {
	t.Helper()
	output, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Deps " "}}`).Output()
	if err != nil {
		t.Fatalf("list the dependencies: %v", err)
	}
	isOmitted := func(path string) bool { return !strings.HasPrefix(path, modulePrefix) && path != "testing" }
	dependencies := make(map[string][]string)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		if isOmitted(paths[0]) {
			continue
		}
		paths = slices.DeleteFunc(paths, isOmitted)
		for i, path := range paths {
			paths[i] = strings.TrimPrefix(path, modulePrefix)
		}
		dependencies[paths[0]] = paths[1:]
	}
	if !slices.Contains(dependencies["cmd/custody"], "receipt") {
		t.Fatalf("got dependencies %v, expected them to include receipt", dependencies["cmd/custody"])
	}
	return dependencies
}

func TestBinaryLinksNoTestPackage(t *testing.T) {
	for name := range listDependencies(t) {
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
	common := []string{"receipt", "internal/protocol", "internal/approval", "internal/crypto", "internal/tlog", "internal/network", "internal/platform"}
	allowedByRoot := map[string][]string{
		"receipt":           {"internal/crypto/curve", "internal/crypto/sha2"},
		"internal/platform": nil,
		"internal/protocol": {"receipt", "internal/crypto/curve", "internal/crypto/sha2"},
		"internal/crypto":   {"receipt", "internal/protocol"},
		"internal/network":  {"receipt", "internal/protocol", "internal/platform", "internal/crypto/curve", "internal/crypto/sha2"},

		"internal/signer":      append([]string{"internal/config"}, common...),
		"internal/coordinator": common,
		"internal/verify":      append([]string{"internal/governance"}, common...),
		"internal/sdk":         append([]string{"internal/config", "internal/coordinator"}, common...),
		"bank":                 append([]string{"internal/account", "internal/iso20022", "internal/scheme", "internal/governance", "internal/verify"}, common...),
		"client":               append([]string{"internal/config", "internal/coordinator", "internal/sdk"}, common...),
		"internal/replica":     append([]string{"examples", "internal/config", "internal/coordinator", "internal/governance"}, common...),

		"internal/replica/ordering/consensus": {"receipt", "internal/protocol", "internal/crypto/curve", "internal/crypto/sha2", "internal/network/health"},
	}
	for name, dependencies := range listDependencies(t) {
		for _, dependency := range dependencies {
			for root, allowed := range allowedByRoot {
				if own := []string{root}; isUnder(name, own) && !isUnder(dependency, own) && !isUnder(dependency, allowed) {
					t.Errorf("%s depends on %s, expected only packages under %s or %v", name, dependency, root, allowed)
				}
			}
		}
	}
}
