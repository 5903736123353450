package signing

import (
	"bytes"
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// writeRows replaces the input with one row for each word of requestIDs.
func (f *fixture) writeRows(requestIDs string) {
	text := header
	for requestID := range strings.FieldsSeq(requestIDs) {
		text += requestID + ",key-0,1.00,EUR,A,\n"
	}
	f.writeFile(f.InputPath, text)
}

// newInterleavingSigner returns a signer that calls action while it signs a request.
func newInterleavingSigner(action func()) *mockSigner {
	return &mockSigner{failRequest: func(*client.Request, int) client.Code {
		action()
		return ""
	}}
}

func TestRerunWithoutNewRowsMatchesTheInput(t *testing.T) {
	f := newFixture(t, 0)
	for _, requestIDs := range []string{"c a b", "a b c", "a a b c", "a b c c", "a b c"} {
		f.writeRows(requestIDs)
		assert.RequireNoError(t, f.signFile(new(mockSigner)))
		f.checkReceiptIDs(requestIDs)
	}
	before := assert.RequireValue(os.Stat(f.OutputPath))
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	if !os.SameFile(before, assert.RequireValue(os.Stat(f.OutputPath))) {
		t.Error("an output that matched its input was replaced")
	}
}

func TestDamagedReceiptOfAnEqualRowIsRepairedWithoutACall(t *testing.T) {
	f := newFixture(t, 0)
	f.writeRows("a")
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	intact := string(assert.RequireValue(os.ReadFile(f.OutputPath)))
	damaged := strings.Replace(intact, `"salt":"A`, `"salt":"B`, 1)
	f.writeRows("a a")
	for _, content := range []string{damaged + intact, intact + damaged, intact + "\n" + intact, intact + strings.TrimSpace(intact)} {
		f.writeFile(f.OutputPath, content)
		assert.RequireNoError(t, f.signFile(failRequests(client.CodeForbidden, "a")))
		if actual := string(assert.RequireValue(os.ReadFile(f.OutputPath))); actual != intact+intact {
			t.Errorf("output is %q, expected two intact receipts", actual)
		}
	}
}

func TestSecondRunWithTheSameOutputIsRefused(t *testing.T) {
	first, second, secondSigner := newFixture(t, 1), newFixture(t, 2), new(mockSigner)
	assert.RequireNoError(t, os.Symlink(first.OutputPath, second.OutputPath))
	assert.RequireNoError(t, first.signFile(newInterleavingSigner(func() {
		assert.CheckErrorText(t, second.signFile(secondSigner), "another run is writing")
	})))
	first.checkReceiptIDs("0")
	if secondSigner.callCount != 0 {
		t.Errorf("the second run made %d calls, expected 0", secondSigner.callCount)
	}
}

func TestOutputThatChangesDuringTheRunIsNotReplaced(t *testing.T) {
	for _, hasOldOutput := range []bool{false, true} {
		f := newFixture(t, 1)
		if hasOldOutput {
			f.writeFile(f.OutputPath, "")
		}
		assert.CheckErrorText(t, f.signFile(newInterleavingSigner(func() { f.writeFile(f.OutputPath, "other") })), "another program wrote")
		if content := string(assert.RequireValue(os.ReadFile(f.OutputPath))); content != "other" {
			t.Errorf("output is %q, expected the other program's content", content)
		}
	}
	f := newFixture(t, 1)
	assert.CheckErrorText(t, f.signFile(newInterleavingSigner(func() { _ = os.Symlink("elsewhere", f.OutputPath) })), "was changed during this run")
}

func TestLinkToAMissingFileIsFollowed(t *testing.T) {
	f, outbox := newFixture(t, 2), t.TempDir()
	directory := filepath.Dir(f.OutputPath)
	assert.RequireNoError(t, os.Mkdir(filepath.Join(outbox, "inner"), 0o700))
	assert.RequireNoError(t, os.Symlink(filepath.Join(outbox, "inner"), filepath.Join(directory, "directory-link")))
	assert.RequireNoError(t, os.Symlink("directory-link/../file-link", f.OutputPath))
	assert.RequireNoError(t, os.Symlink("missing/day.jsonl", filepath.Join(outbox, "file-link")))
	assert.CheckErrorText(t, f.signFile(new(mockSigner)), "links of output file")

	assert.RequireNoError(t, os.Mkdir(filepath.Join(outbox, "missing"), 0o700))
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	content, err := os.ReadFile(filepath.Join(outbox, "missing", "day.jsonl"))
	if count := bytes.Count(content, []byte("\n")); err != nil || count != 2 {
		t.Errorf("the link's target has %d receipts and the error %v, expected 2 receipts", count, err)
	}
}

func TestTemporaryFileOfAKilledRunIsRemoved(t *testing.T) {
	f := newFixture(t, 1)
	var temporaryPaths []string
	assert.RequireNoError(t, f.signFile(newInterleavingSigner(func() {
		temporaryPaths = assert.RequireValue(filepath.Glob(filepath.Join(filepath.Dir(f.OutputPath), ".*")))
	})))
	f.writeFile(temporaryPaths[0], "part of a receipt")
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	f.checkReceiptIDs("0")
}

func TestReplacedOutputKeepsItsOwnerGroupAndMode(t *testing.T) {
	f := newFixture(t, 1)
	f.writeFile(f.OutputPath, "")
	userID, groupID := os.Getuid(), os.Getgid()
	for _, otherID := range assert.RequireValue(os.Getgroups()) {
		groupID = max(groupID, otherID)
	}
	if userID == 0 {
		userID, groupID = 65534, 65534
	}
	if err := os.Chown(f.OutputPath, userID, groupID); err != nil {
		t.Skipf("this user cannot set the owner %d:%d: %v", userID, groupID, err)
	}
	assert.RequireNoError(t, os.Chmod(f.OutputPath, 0o640))
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	var status syscall.Stat_t
	assert.RequireNoError(t, syscall.Stat(f.OutputPath, &status))
	if int(status.Uid) != userID || int(status.Gid) != groupID || status.Mode&0o777 != 0o640 {
		t.Errorf("output has owner %d:%d and mode %o, expected %d:%d and 640", status.Uid, status.Gid, status.Mode, userID, groupID)
	}
}

func TestReplacedOutputInheritsNoDefaultACL(t *testing.T) {
	f := newFixture(t, 1)
	f.writeFile(f.OutputPath, "")
	assert.RequireNoError(t, os.Chmod(f.OutputPath, 0o640))
	// The version, and the entries user::rw-, user:65534:r--, group::r--, mask::r-- and other::---.
	acl := assert.RequireValue(hex.DecodeString("02000000" + "01000600ffffffff" + "02000400feff0000" + "04000400ffffffff" + "10000400ffffffff" + "20000000ffffffff"))
	if err := unix.Setxattr(filepath.Dir(f.OutputPath), "system.posix_acl_default", acl, 0); err != nil {
		t.Skipf("the file system has no default ACLs: %v", err)
	}
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	if size, err := unix.Getxattr(f.OutputPath, "system.posix_acl_access", nil); err == nil {
		t.Errorf("output has an ACL of %d bytes, expected none", size)
	}
}

func TestOtherLogIsDetectedWithoutALookup(t *testing.T) {
	logCluster := logtest.NewCluster(t)
	log := logCluster.NewLog()
	index := log.AddMessage("key-0", "0", newSignerWithLog(t, header+"0,key-0,1.00,EUR,A,\n").logged["0"].Message)
	ownReceipt := string(log.Publish().CreateReceipt(index).AppendJSON(nil))
	for _, code := range []client.Code{client.CodeForbidden, client.CodeArchived} {
		f, signer := newFixture(t, 1), &mockSigner{lookupCode: code}
		assert.RequireNoError(t, f.signFile(new(mockSigner)))
		f.Verifier = receipt.NewVerifier(logCluster.Policy)
		assert.CheckErrorText(t, f.signFile(signer), "another log than --policy")

		f.writeFile(f.OutputPath, ownReceipt)
		gatewayPolicy := *logCluster.Policy
		f.FetchGatewayPolicy = func(context.Context) (*receipt.Policy, error) { return &gatewayPolicy, nil }
		assert.RequireNoError(t, f.signFile(signer))
		gatewayPolicy.Log.Name += "-other"
		f.writeRows("0 1")
		assert.CheckErrorText(t, f.signFile(signer), "the gateway serves another log")
		if signer.callCount != 0 {
			t.Errorf("after a lookup with the code %s, %d calls were made, expected 0", code, signer.callCount)
		}
	}
}
