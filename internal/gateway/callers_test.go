package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/test/assert"
)

func TestReloadAppliesToACallWhoseBodyIsArriving(t *testing.T) {
	directory := t.TempDir()
	configuration, tokenPath := &config.Gateway{ScopedTokensFile: filepath.Join(directory, "tokens.toml")}, filepath.Join(directory, "token")
	scope := config.ScopedToken{Name: "shop", Routes: []string{string(tokens.RoutesPay)}, Keys: []string{"key-0"}, ExpiresAt: time.Now().Add(time.Hour)}
	assert.RequireNoError(t, tokens.CreateToken(configuration.ScopedTokensFile, tokenPath, scope))
	original, handler := string(assert.RequireValue(os.ReadFile(configuration.ScopedTokensFile))), newPayoutHandler(echoSigner{}, firstSecret)
	loadTokens := func(content string) {
		assert.RequireNoError(t, os.WriteFile(configuration.ScopedTokensFile, []byte(content), 0o600))
		handler.callers.setTokens(assert.RequireValue(tokens.LoadSet(configuration)))
	}
	for content, expectedCode := range map[string]string{
		original: "ok", "version = 1\n": "unauthenticated", strings.Replace(original, "key-0", "key-1", 1): "forbidden", strings.Replace(original, "pay", "receipts", 1): "forbidden",
	} {
		for path, body := range map[string]string{"/v1/sign": validRequest, "/v1/sign-batch": wrapBatch(validRequest), "/v1/payouts": wrapPayouts(formatPayout("a"))} {
			loadTokens(original)
			request, recorder := httptest.NewRequest(http.MethodPost, path, io.MultiReader(hookReader(func() { loadTokens(content) }), strings.NewReader(body))), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+assert.RequireValue(config.LoadToken(tokenPath)))
			handler.ServeHTTP(recorder, request)
			if code := (testResponse{body: recorder.Body.Bytes()}).listCodes(); code != expectedCode {
				t.Errorf("%s after the reload of %q: code is %s, expected %s", path, content, code, expectedCode)
			}
		}
	}
}
