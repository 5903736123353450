package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/durable"
)

const (
	// maxBlockedCalls bounds the threads that a hung file system can take.
	maxBlockedCalls = 128
	// abandonDelay is how long a cancelled call waits for its system call.
	abandonDelay = time.Second
)

type directory struct {
	path    string
	permits chan struct{}
	uploads *rate.Limiter
	// writtenNames has the name of each object whose write is running.
	writtenNames sync.Map
}

// NewDirectory returns the bucket whose objects are the files below path. uploadBytesPerSecond is 0 for no limit.
func NewDirectory(path string, uploadBytesPerSecond uint64) Bucket {
	return &directory{path: path, permits: make(chan struct{}, maxBlockedCalls), uploads: newUploadLimiter(uploadBytesPerSecond)}
}

// inconclusiveErrors are about the machine or the network, and not about a file.
var inconclusiveErrors = []error{
	context.DeadlineExceeded, context.Canceled, unix.ETIMEDOUT, unix.EAGAIN, unix.EINTR, unix.EBUSY, unix.ESTALE,
	unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS, unix.ENOTCONN, unix.ECONNRESET, unix.EHOSTDOWN, unix.EHOSTUNREACH,
}

func (d *directory) runCall(ctx context.Context, call func() error) error {
	err := d.waitForCall(ctx, call)
	if slices.ContainsFunc(inconclusiveErrors, func(target error) bool { return errors.Is(err, target) }) {
		return markInconclusive(err)
	}
	return err
}

// waitForCall abandons call if it outlasts ctx, because no system call on a network file system can be
// cancelled. The caller may use what call has written only after a result of nil.
func (d *directory) waitForCall(ctx context.Context, call func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case d.permits <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		result <- call()
		<-d.permits
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(abandonDelay):
	}
	return ctx.Err()
}

func (d *directory) PutObject(ctx context.Context, name string, content io.Reader, size int64) error {
	return runUpload(ctx, content, size, func(ctx context.Context, content io.Reader) error { return d.writeObject(ctx, name, content, size) })
}

func (d *directory) writeObject(ctx context.Context, name string, content io.Reader, size int64) error {
	return d.runCall(ctx, func() error {
		// The writes of one object share a temporary file, which an abandoned one could still change or rename.
		if _, isRunning := d.writtenNames.LoadOrStore(name, true); isRunning {
			return fmt.Errorf("an earlier write of %s has not ended", filepath.Join(d.path, name))
		}
		defer d.writtenNames.Delete(name)
		return writeFile(filepath.Join(d.path, name), pacedReader{io.NopCloser(content), ctx, d.uploads}, size)
	})
}

func writeFile(path string, content io.Reader, size int64) error {
	if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := durable.NewReplacement(path)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := io.CopyN(file, content, size); err != nil {
		return err
	}
	return file.Commit()
}

func (d *directory) ReadObject(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := withTransferTimeout(ctx, length)
	defer cancel()
	var data []byte
	err := d.runCall(ctx, func() (err error) {
		data, err = readFile(filepath.Join(d.path, name), offset, length)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func readFile(path string, offset, length int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err := errors.Join(err, durable.DropCache(file, 0), durable.DisableReadahead(file)); err != nil {
		return nil, err
	}
	data := make([]byte, max(min(length, info.Size()-offset), 0))
	_, err = file.ReadAt(data, offset)
	return data, err
}

// readFileVersion includes the change time, which no program can carry over to a copy. It omits the
// inode number, which some network file systems change at each mount.
func readFileVersion(path string) (ObjectInfo, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return ObjectInfo{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return ObjectInfo{Version: fmt.Sprint(stat.Size, stat.Mtim.Nano(), stat.Ctim.Nano()), ChangedAt: time.Unix(stat.Ctim.Unix())}, nil
}

func (d *directory) SyncObject(ctx context.Context, name string) (ObjectInfo, error) {
	statCtx, cancel := withTransferTimeout(ctx, 0)
	defer cancel()
	var info ObjectInfo
	err := d.runCall(statCtx, func() (err error) {
		if info, err = readFileVersion(filepath.Join(d.path, name)); err == nil {
			info.File, err = os.Stat(filepath.Join(d.path, name))
		}
		return err
	})
	if err != nil {
		return ObjectInfo{}, err
	}
	ctx, cancel = withTransferTimeout(ctx, info.File.Size())
	defer cancel()
	return info, d.runCall(ctx, func() error { return d.syncFile(name) })
}

// syncFile also syncs each directory from the file's own up to the bucket's.
func (d *directory) syncFile(name string) error {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return err
	}
	err = errors.Join(durable.SyncData(file), file.Close())
	for err == nil && name != "." {
		name = filepath.Dir(name)
		err = durable.SyncDirectory(filepath.Join(d.path, name))
	}
	return err
}

func (d *directory) ListObjects(ctx context.Context, visit func(name string, info ObjectInfo)) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	return d.listDirectory(ctx, "", visit)
}

func (d *directory) listDirectory(ctx context.Context, prefix string, visit func(name string, info ObjectInfo)) error {
	var files []fs.DirEntry
	var versions []ObjectInfo
	err := d.runCall(ctx, func() (err error) {
		files, err = os.ReadDir(filepath.Join(d.path, prefix))
		for _, file := range files {
			version, _ := readFileVersion(filepath.Join(d.path, prefix, file.Name())) // A later read of the object tells the cause.
			versions = append(versions, version)
		}
		return err
	})
	if err != nil {
		return err
	}
	for i, file := range files {
		if !file.IsDir() {
			visit(prefix+file.Name(), versions[i])
			continue
		}
		// The root of a file system has lost+found, which only root can read.
		if err := d.listDirectory(ctx, prefix+file.Name()+"/", visit); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}
