package suite

import (
	"os/exec"
	"testing"
)

// RequirePythonModule skips the test unless python3 can import module.
func RequirePythonModule(t testing.TB, module string) {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import "+module).Run(); err != nil {
		t.Skipf("python3 cannot import %s: %v", module, err)
	}
}
