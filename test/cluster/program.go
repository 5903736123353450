package cluster

import (
	"path/filepath"
	"sync"
	"testing"
)

var (
	programMutex sync.Mutex
	programPaths = make(map[string]string)
)

// GetProgram returns the path of the executable of the main package at
// packagePath, relative to the repository root. It builds each once.
func GetProgram(t testing.TB, packagePath string) string {
	t.Helper()
	programMutex.Lock()
	defer programMutex.Unlock()
	if programPaths[packagePath] == "" {
		path := filepath.Join(binaryDirectory, filepath.Base(packagePath))
		Command{Arguments: []string{"go", "build", omitDebugInfoFlag, "-o", path, packagePath}, Directory: GetRepositoryRoot(t)}.RequireSuccess(t)
		programPaths[packagePath] = path
	}
	return programPaths[packagePath]
}
