package publiclog

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"

	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// .ci/run installs Tessera's cmd/fsck and cmd/experimental/mirror/posix under
// these names, since "fsck" is also the file system checker.
const (
	fsckProgram   = "tessera-fsck"
	mirrorProgram = "tessera-mirror"
)

func writeTemporaryFile(t testing.TB, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	cluster.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// runFsck returns an error unless fsck reports success. Its exit code is 0 for a
// corrupt log too. Each mismatch ends one of its N workers, and it hangs when
// none is left.
func (l *testLog) runFsck(t *testing.T, url string) error {
	keyPath := writeTemporaryFile(t, "log.pub", []byte(l.policy.Log.String()))
	result := cluster.Command{Arguments: []string{fsckProgram, "--ui=false", "-N", "8", "--storage_url", url, "--public_key", keyPath}}.Run(t)
	if result.ExitCode != 0 || !strings.Contains(result.Stderr, "Successfully fsck'd") {
		return fmt.Errorf("fsck of %s has exit code %d and output:\n%s", url, result.ExitCode, result.Stderr)
	}
	return nil
}

func (l *testLog) testFsck(t *testing.T) {
	requirePrograms(t, fsckProgram)
	for _, witness := range l.policy.Witnesses {
		cluster.RequireNoError(t, l.runFsck(t, witness.URL))
	}
}

func (l *testLog) testMirror(t *testing.T) {
	requirePrograms(t, fsckProgram, mirrorProgram)
	directory := t.TempDir()
	// The second run extends the mirror.
	for range 2 {
		expected := l.extendLog(t, 300)
		cluster.Command{Arguments: []string{mirrorProgram, "--source_url", l.partyURL, "--storage_dir", directory}}.RequireSuccess(t)
		note, err := os.ReadFile(filepath.Join(directory, "checkpoint"))
		cluster.RequireNoError(t, err)
		mirrored, err := l.policy.VerifyCheckpoint(note)
		cluster.RequireNoError(t, err)
		if mirrored.Size < expected.Size {
			t.Fatalf("the mirror has size %d, expected at least %d", mirrored.Size, expected.Size)
		}
		cluster.RequireNoError(t, l.runFsck(t, "file://"+directory))
	}

	for _, name := range []string{"tile/entries/001", "tile/0/001"} {
		path := filepath.Join(directory, name)
		original, err := os.ReadFile(path)
		cluster.RequireNoError(t, err)
		corrupt := slices.Clone(original)
		corrupt[len(corrupt)-1] ^= 1
		cluster.RequireNoError(t, os.WriteFile(path, corrupt, 0o600))
		if err := l.runFsck(t, "file://"+directory); err == nil || !strings.Contains(err.Error(), "fsck failed") {
			t.Errorf("fsck with one flipped bit in %s returned %v, expected a reported failure", name, err)
		}
		cluster.RequireNoError(t, os.WriteFile(path, original, 0o600))
	}
}

// startWitness returns the URL of a litewitness that knows the log's key.
func (l *testLog) startWitness(t *testing.T, name string, key ed25519.PrivateKey) string {
	block, err := ssh.MarshalPrivateKey(key, "")
	cluster.RequireNoError(t, err)
	publicKey, err := ssh.NewPublicKey(key.Public())
	cluster.RequireNoError(t, err)
	directory := t.TempDir()
	socket, database := filepath.Join(directory, "agent"), filepath.Join(directory, "witness.db")
	startDaemon(t, "unix", socket, "ssh-agent", "-D", "-a", socket)
	for _, arguments := range [][]string{
		{"ssh-add", writeTemporaryFile(t, "witness.pem", pem.EncodeToMemory(block))},
		{"witnessctl", "add-log", "-db", database, "-origin", l.policy.Log.Name},
		{"witnessctl", "add-key", "-db", database, "-origin", l.policy.Log.Name, "-key", l.policy.Log.String()},
	} {
		cluster.Command{Arguments: arguments, Environment: []string{"SSH_AUTH_SOCK=" + socket}}.RequireSuccess(t)
	}
	address := fmt.Sprintf("127.0.0.1:%d", cluster.ReservePorts(t))
	startDaemon(t, "tcp", address, "litewitness", "-db", database, "-name", name, "-listen", address, "-ssh-agent", socket, "-key", ssh.FingerprintSHA256(publicKey))
	return "http://" + address
}

// testWitness feeds a party's checkpoints and proofs to a witness, in the
// protocol of c2sp.org/tlog-witness.
func (l *testLog) testWitness(t *testing.T) {
	requirePrograms(t, "litewitness", "witnessctl", "ssh-agent", "ssh-add")
	const name = "witness.example"
	key := protocoltest.DeriveKey(name)
	witnessURL := l.startWitness(t, name, key)
	addCheckpoint := func(oldSize uint64, proof []string, checkpoint *receipt.SignedCheckpoint) httpResult {
		lines := slices.Concat([]string{fmt.Sprintf("old %d", oldSize)}, proof, []string{"", string(checkpoint.Note)})
		return sendRequest(t, http.MethodPost, witnessURL+"/add-checkpoint", http.Header{}, []byte(strings.Join(lines, "\n")))
	}

	var oldSize uint64
	for range 3 {
		checkpoint := l.extendLog(t, 37)
		var proof struct{ Hashes []string }
		cluster.RequireNoError(t, json.Unmarshal(fetchURL(t, fmt.Sprintf("%s/proof/consistency/%d/%d", l.partyURL, oldSize, checkpoint.Size)).body, &proof))
		if oldSize > 0 {
			invalidProof := append([]string{base64.StdEncoding.EncodeToString(make([]byte, 32))}, proof.Hashes[1:]...)
			if result := addCheckpoint(oldSize, invalidProof, checkpoint); result.code != http.StatusUnprocessableEntity {
				t.Fatalf("an invalid proof got status %d, expected 422", result.code)
			}
		}
		result := addCheckpoint(oldSize, proof.Hashes, checkpoint)
		// The payload is a key ID (4), a timestamp (8) and a signature.
		payload, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(string(result.body), "— "+name+" "))
		if result.code != http.StatusOK || err != nil || len(payload) != 12+ed25519.SignatureSize ||
			!checkpoint.VerifyCosignature(protocoltest.GetPublicKey(key), binary.BigEndian.Uint64(payload[4:]), payload[12:]) {
			t.Fatalf("size %d got status %d and body %q, expected a valid cosignature", checkpoint.Size, result.code, result.body)
		}
		oldSize = checkpoint.Size
	}
}
