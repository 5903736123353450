package tokens

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/test/assert"
)

var validTable = `
[[tokens]]
name = "support"
sha256 = "` + strings.Repeat("ab", 32) + `"
routes = ["receipts"]
keys = ["key-{0..9}"]
expires_at = 2030-01-01T00:00:00Z
`

func TestParseSetNamesEachDefect(t *testing.T) {
	for _, c := range []struct{ old, replacement, expected string }{
		{`"support"`, `"default"`, "name is in use"},
		{`"support"`, `"a b"`, "name"},
		{"abab", "", "64 hexadecimal"},
		{"ab", "00", "64 hexadecimal"},
		{`["receipts"]`, "[]", "routes is empty"},
		{"receipts", "sign", `routes has "sign"`},
		{`["key-{0..9}"]`, "[]", "keys is empty"},
		{"0..9", "9..0", "descending"},
		{"expires_at", "# expires_at", "expires_at is required"},
		{"expires_at", "request_id_prefix = ' a'\nexpires_at", "starts no valid request ID"},
		{"keys", "key", "unknown field"},
		{"Z\n", "Z\n" + validTable, "name is in use"},
		{"Z\n", "Z\n" + strings.Replace(validTable, "support", "other", 1), "are equal"},
	} {
		_, err := ParseSet([]byte("version = 1\n" + strings.ReplaceAll(validTable, c.old, c.replacement)))
		assert.CheckErrorText(t, err, c.expected)
	}
}

func TestCreateTokenStoresOnlyItsHash(t *testing.T) {
	directory := t.TempDir()
	listPath, tokenPath := filepath.Join(directory, "tokens.toml"), filepath.Join(directory, "token")
	assert.RequireNoError(t, os.WriteFile(listPath, []byte("version = 1 # comment\n"+validTable), 0o600))
	scope := config.ScopedToken{Name: "support", Routes: []string{"pay"}, Keys: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour)}
	assert.CheckErrorText(t, CreateToken(listPath, tokenPath, scope), "name is in use")
	scope.Name = "backend"
	assert.RequireNoError(t, CreateToken(listPath, tokenPath, scope))
	token, content := assert.RequireValue(config.LoadPrivateToken(tokenPath)), string(assert.RequireValue(os.ReadFile(listPath)))
	set := assert.RequireValue(ParseSet([]byte(content)))
	if len(set) != 2 || set[httpauth.HashToken(token)].Name != "backend" || strings.Contains(content, token) || !strings.Contains(content, "# comment") {
		t.Errorf("the file is %s", content)
	}
	assert.CheckErrorText(t, set.AddDefault(token), "are equal")
	scope.Name = "third"
	assert.CheckErrorText(t, CreateToken(listPath, tokenPath, scope), "exist")
}

func FuzzParseSet(f *testing.F) {
	f.Add([]byte("version = 1\n" + validTable))
	f.Fuzz(func(t *testing.T, data []byte) {
		set, _ := ParseSet(data)
		for _, token := range set {
			if !token.IsRestricted() || token.ExpiresAt.IsZero() {
				t.Errorf("token %q has no restriction or no expiry", token.Name)
			}
		}
	})
}

func TestPrefixBindsTheCanonicalFormOfAUUID(t *testing.T) {
	token := &Token{Name: "braces", requestIDPrefix: "{"}
	assert.RequireNoError(t, token.CheckRequestID("request_id", "{order-1}"))
	assert.CheckErrorText(t, token.CheckRequestID("request_id", "{0f8fad5b-d9cb-469f-a165-70867728950e}"), "indexes as 0f8fad5b-")
}
