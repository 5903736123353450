package docs

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestGuideFunctionPrintsOnlyTheLastResponse(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip(err)
	}
	var callCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if callCount.Add(1) == 1 {
			http.Error(response, `{"code":"unavailable"}`, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(response, "{}")
	}))
	defer server.Close()
	function := regexp.MustCompile(`(?ms)^call_gateway\(\) \{.*?^\}`).Find(assert.RequireValue(fs.ReadFile(repository, "docs/backend.md")))
	script := strings.NewReplacer("http://127.0.0.1:7400", server.URL, "cluster/gateway/token", "/dev/null").Replace(string(function))
	if output := assert.RequireValue(exec.Command("sh", "-ec", script+"\necho {} | call_gateway /v1/cancel").Output()); string(output) != "{}" {
		t.Errorf("call_gateway prints %q, expected only the second response", output)
	}
}
