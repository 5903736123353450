package e2e

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// A codeBlock is a fenced block of a page, without the indentation that it has in a list.
type codeBlock struct {
	language string
	content  string
}

var codeBlockPattern = regexp.MustCompile("(?ms)^( *)```(\\w*)\n(.*?)^ *```$")

func listCodeBlocks(page string) (blocks []codeBlock) {
	for _, match := range codeBlockPattern.FindAllStringSubmatch(page, -1) {
		content := regexp.MustCompile("(?m)^"+match[1]).ReplaceAllString(match[3], "")
		blocks = append(blocks, codeBlock{language: match[2], content: content})
	}
	return blocks
}

// listShellBlocks returns the content of each sh block of a page.
func listShellBlocks(page string) (contents []string) {
	for _, block := range listCodeBlocks(page) {
		if block.language == "sh" {
			contents = append(contents, block.content)
		}
	}
	return contents
}

// TestOperatorGuide runs the sh blocks of docs/operations.md in one shell.
func TestOperatorGuide(t *testing.T) {
	cluster.RunInParallel(t)
	directory, output := runGuide(t, readRepositoryFile(t, "docs/operations.md"))
	for _, expected := range []string{`merchant-3 +active`, `(?s)frozen.*refused, as expected`, `party-3 +ready +rejoined`, `is sound.* 2 requests, 3 keys, 3 approved proposals`, `The rules of version 6 are active\.`} {
		if !regexp.MustCompile(expected).Match(output) {
			t.Errorf("the output does not match %q:\n%s", expected, output)
		}
	}
	checkSecretsStayed(t, directory, output)
}

// runScript runs script in a new directory, and requires that it succeeds and leaves no process.
func runScript(t *testing.T, script string, timeout time.Duration) (directory string, output []byte) {
	requirePrograms(t, "bash", "curl")
	script = "sleep() { command sleep 0.2; }\n" + script // The pages poll once a second.
	directory, binaryDirectory := t.TempDir(), t.TempDir()
	cluster.RequireNoError(t, os.Symlink(cluster.GetBinary(t), filepath.Join(binaryDirectory, "custody")))
	// A file, unlike a pipe, does not make Run wait for servers left behind.
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	cluster.RequireNoError(t, err)
	defer outputFile.Close()

	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	shell.Dir, shell.Stdout, shell.Stderr = directory, outputFile, outputFile
	shell.Env = append(shell.Environ(), fmt.Sprintf("BASE_PORT=%d", cluster.ReservePorts(t)), "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	// A script starts over a thousand mostly idle processes, whose further threads would only spin.
	shell.Env = append(shell.Env, "GOMAXPROCS=2")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cluster.RequireNoError(t, shell.Start())
	shellErr := shell.Wait()
	hadSurvivors := syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) == nil
	output, err = os.ReadFile(outputFile.Name())
	cluster.RequireNoError(t, err)
	if shellErr != nil || hadSurvivors {
		t.Fatalf("the script ended with error %v and left processes: %t\n%s", shellErr, hadSurvivors, output[max(0, len(output)-6000):])
	}
	return directory, output
}

// checkSecretsStayed requires that each private key occurs only in its own file
// and that file's backup, and in no output, log or data directory.
func checkSecretsStayed(t *testing.T, directory string, output []byte) {
	contents := map[string][]byte{"output": output}
	cluster.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[strings.Replace(path, "-backup", "", 1)], err = os.ReadFile(path)
		}
		return err
	}))
	keyCount := 0
	for secretPath, secretFile := range contents {
		for _, key := range regexp.MustCompile(`private_key": "(.+)"`).FindAllSubmatch(secretFile, -1) {
			keyCount++
			seed, err := base64.StdEncoding.AppendDecode(nil, key[1])
			cluster.RequireNoError(t, err)
			for path, content := range contents {
				if path != secretPath && (bytes.Contains(content, key[1]) || bytes.Contains(content, seed)) {
					t.Errorf("%s contains a key of %s", path, secretPath)
				}
			}
		}
	}
	if expected := 7*5 + 1; keyCount != expected {
		t.Errorf("found %d private keys, expected %d", keyCount, expected)
	}
}

// TestUpgradingGuide runs the sh blocks of docs/upgrading.md, and requires the output that the page shows.
func TestUpgradingGuide(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	requirePrograms(t, "jq")
	page := readRepositoryFile(t, "docs/upgrading.md")
	script := fmt.Sprintf("OLD_CUSTODY=%q\n", cluster.GetReleaseProgram(t, "./cmd/custody")) + strings.Join(listShellBlocks(page), "")
	_, output := runScript(t, script, 2*cluster.Timeout)
	outputBlocks := regexp.MustCompile("(?s)\n\n```\n(.*?)```\n").FindAllStringSubmatch(page, -1)
	if len(outputBlocks) == 0 {
		t.Error("the page shows no output")
	}
	for _, block := range outputBlocks {
		if !bytes.Contains(output, []byte(block[1])) {
			t.Errorf("the output lacks %q:\n%s", block[1], output)
		}
	}
}
