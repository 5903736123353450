package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestRefusedAndDiscardedWritesLeaveOnlyOriginalFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := CreateFile(path, []byte("first"), FileMode); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(path, []byte("second"), FileMode); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error is %v, expected fs.ErrExist", err)
	}
	pending, err := NewPendingFile(path, FileMode)
	if err != nil {
		t.Fatal(err)
	}
	pending.Discard()
	content, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 || string(content) != "first" {
		t.Errorf("got files %v and content %q, expected one file with the first content", files, content)
	}
}
