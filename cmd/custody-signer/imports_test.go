package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// TestSignerLinksOnlyWhatItNeeds makes every addition to the code beside the key
// shares deliberate.
func TestSignerLinksOnlyWhatItNeeds(t *testing.T) {
	const own = "github.com/purlane/custody/"
	allowedRoots := []string{
		own + "cmd/custody-signer", own + "internal/signer", own + "receipt", own + "internal/config", own + "internal/crypto",
		own + "internal/network", own + "internal/platform", own + "internal/protocol", own + "internal/tlog",
		"filippo.io", "github.com/cloudflare/circl", "golang.org/x", "google.golang.org/protobuf",
		"github.com/hashicorp/golang-lru", "github.com/pelletier/go-toml",
		// The metrics client and its dependencies.
		"github.com/prometheus", "github.com/beorn7/perks", "github.com/cespare/xxhash", "github.com/munnerz/goautoneg",
	}
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}").Output()
	paths := strings.Fields(string(output))
	if err != nil || !slices.Contains(paths, own+"internal/signer/gate") {
		t.Fatalf("got dependencies %v and error %v, expected them to include the gate", paths, err)
	}
	for _, path := range paths {
		isAllowed := slices.ContainsFunc(allowedRoots, func(root string) bool { return strings.HasPrefix(path+"/", root+"/") })
		if !isAllowed || strings.HasSuffix(path, "test") || strings.HasSuffix(path, "/rfc9591") {
			t.Errorf("the signer links %s", path)
		}
	}
}
