package hostfaults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// clockReading is the line of time.Now that reads the clock.
const clockReading = "sec, nsec, mono := runtimeNow()"

// offsetSource is added to package time. Like a real step, it leaves the monotonic clock alone.
const offsetSource = `package time

import (
	"syscall"
	"unsafe"
)

var clockOffset = mapClockOffset()

func mapClockOffset() *int64 {
	path, isSet := syscall.Getenv("` + PathVariable + `")
	if !isSet {
		return new(int64)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	data, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&data[0]))
}

func addClockOffset(seconds int64, nanoseconds int32, monotonic int64) (int64, int32, int64) {
	total := seconds*1e9 + int64(nanoseconds) + *clockOffset
	return total / 1e9, int32(total % 1e9), monotonic
}
`

// BuildWithClockOffset builds the main package in packageDirectory with an overlay of the standard
// library, whose time.Now adds a Host's offset. It returns the executable, which is in outputDirectory.
func BuildWithClockOffset(packageDirectory, outputDirectory string) (string, error) {
	listed, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	timeDirectory := filepath.Join(string(bytes.TrimSpace(listed)), "src", "time")
	source, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
	if err != nil {
		return "", err
	}
	if count := bytes.Count(source, []byte(clockReading)); count != 1 {
		return "", fmt.Errorf("time.go in %s has %d occurrences of %q, expected 1", timeDirectory, count, clockReading)
	}
	replacements := make(map[string]string)
	for name, content := range map[string][]byte{
		"time.go":   bytes.Replace(source, []byte(clockReading), []byte("sec, nsec, mono := addClockOffset(runtimeNow())"), 1),
		"offset.go": []byte(offsetSource),
	} {
		replacements[filepath.Join(timeDirectory, name)] = filepath.Join(outputDirectory, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600))
	}
	overlay, marshalErr := json.Marshal(map[string]map[string]string{"Replace": replacements})
	overlayPath, executable := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, filepath.Base(packageDirectory))
	if err := errors.Join(err, marshalErr, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-ldflags=-w", "-overlay", overlayPath, "-o", executable)
	build.Dir = packageDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", packageDirectory, err, output)
	}
	return executable, nil
}
