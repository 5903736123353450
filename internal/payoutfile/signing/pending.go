package signing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/purlane/custody/internal/platform/durable"
)

const (
	// receiptFileMode is private because receipts hold messages and salts.
	receiptFileMode = 0o600
	// maxLinkDepth is Linux's limit for a chain of symbolic links.
	maxLinkDepth = 40
)

// pendingOutput is the temporary file that replaces the output file. Its name depends only
// on the output's, and it stays locked while it has that name. So it excludes a second run
// with the same output, and the next run removes the file of a run that was killed.
type pendingOutput struct {
	*os.File
	// requestedPath is Options.OutputPath, and path is the result of resolveLinks for it.
	requestedPath, path string
}

// resolveLinks returns path without symbolic links. The file itself need not exist.
func resolveLinks(path string) (string, error) {
	for range maxLinkDepth {
		// Split, unlike Dir and Join, keeps a ".." that follows a link.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		target, err := os.Readlink(path)
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EINVAL):
			return path, nil
		case err != nil:
			return "", err
		case filepath.IsAbs(target):
			path = target
		default:
			path = directory + string(filepath.Separator) + target
		}
	}
	return "", syscall.ELOOP
}

// createPendingOutput refuses an outputPath that must not be replaced whatever it contains,
// or that another run is writing. The caller must call discardFile.
func createPendingOutput(outputPath, inputPath string) (*pendingOutput, error) {
	if output, err := os.Stat(outputPath); err == nil {
		if input, err := os.Stat(inputPath); err == nil && os.SameFile(input, output) {
			return nil, fmt.Errorf("output file %s is the input file", outputPath)
		}
		if !output.Mode().IsRegular() {
			return nil, fmt.Errorf("output file %s is not a regular file", outputPath)
		}
	}
	path, err := resolveLinks(outputPath)
	if err != nil {
		return nil, fmt.Errorf("resolve the directory and the links of output file %s: %w", outputPath, err)
	}
	nameHash := sha256.Sum256([]byte(filepath.Base(path)))
	file, err := createLockedFile(filepath.Join(filepath.Dir(path), fmt.Sprintf(".custody-%x.tmp", nameHash[:8])))
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another run is writing %s, so this run sent no row; repeat the command after that run has ended", outputPath)
	} else if err != nil {
		return nil, fmt.Errorf("create a temporary file for %s: %w", outputPath, err)
	}
	return &pendingOutput{File: file, requestedPath: outputPath, path: path}, nil
}

// createLockedFile returns a new, locked file at path, and first removes one that no process
// has locked. Only the holder of a file's lock may remove or rename it.
func createLockedFile(path string) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, receiptFileMode)
		isNew := !errors.Is(err, fs.ErrExist)
		if !isNew {
			file, err = os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil && isAtOwnPath(file) {
			if isNew {
				return file, nil
			}
			err = os.Remove(path)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

// isAtOwnPath reports whether the path at which file was opened still names it.
func isAtOwnPath(file *os.File) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Lstat(file.Name())
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// checkDestination returns an error if another program has redirected the requested path, or
// has written to the output. old describes the output at the start of the run, or is nil.
func (p *pendingOutput) checkDestination(old fs.FileInfo) (isPresent bool, err error) {
	if path, err := resolveLinks(p.requestedPath); err != nil || path != p.path || !isAtOwnPath(p.File) {
		return false, errors.Join(fmt.Errorf("the directory or a link of %s was changed during this run", p.requestedPath), err)
	}
	current, err := os.Lstat(p.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, err
	case old == nil || !os.SameFile(old, current) || old.Size() != current.Size() || !old.ModTime().Equal(current.ModTime()):
		return false, fmt.Errorf("refusing to replace %s, which another program wrote during this run", p.requestedPath)
	}
	return true, nil
}

// renameFile durably replaces the output. The file stays open, so its lock outlasts its name.
func (p *pendingOutput) renameFile() error {
	if err := os.Rename(p.Name(), p.path); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(p.path))
}

// discardFile removes the file unless it was renamed, and releases the lock.
func (p *pendingOutput) discardFile() {
	if isAtOwnPath(p.File) {
		_ = os.Remove(p.Name())
	}
	_ = p.Close()
}
