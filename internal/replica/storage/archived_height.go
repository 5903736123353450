package storage

import (
	"encoding/binary"
	"errors"
	"path/filepath"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// Owner is the party whose store a directory is. The files `progress` and `archived` say which blocks
// the store need not hold, which is true only for their owner. The zero value marks
// files of version 1, and those of a store that no replica has opened.
type Owner struct {
	ClusterID protocol.Digest
	Party     protocol.PartyID
}

// NewOwner returns the same value in every epoch.
func NewOwner(membership *protocol.Membership, party protocol.PartyID) Owner {
	return Owner{membership.GetEpoch(0).ClusterID(), party}
}

// Version 1 ends after Height.
var archivedFormat = durable.Format{Magic: "CSTDARCH", Version: 2}

// archivedRecord is the content of the file `archived`.
type archivedRecord struct {
	Height uint64
	Owner  Owner
}

func getArchivedPath(directory string) string { return filepath.Join(directory, "archived") }

// readExtendedDocument reads a document of format or of its version 1, which lacks the last fields of T. Those are then zero.
func readExtendedDocument[T progress | archivedRecord](path string, format durable.Format) (*T, error) {
	value := new(T)
	body, err := durable.ReadDocument(path, format)
	if errors.Is(err, durable.ErrUnsupportedVersion) {
		if older, olderErr := durable.ReadDocument(path, durable.Format{Magic: format.Magic, Version: 1}); !errors.Is(olderErr, durable.ErrUnsupportedVersion) {
			body, err = append(older, make([]byte, binary.Size(value))...), olderErr
		}
	}
	if err != nil {
		return nil, err
	}
	if _, err := binary.Decode(body, binary.BigEndian, value); err != nil {
		return nil, durable.NewCorruptError("decode %s: %w", path, err)
	}
	return value, nil
}

func writeFixedDocument[T progress | archivedRecord](path string, format durable.Format, value *T) error {
	body, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		return err
	}
	return durable.WriteDocument(path, format, body)
}

// readArchivedHeight returns 0 if the file is missing, corrupt or of another owner. The copy in progress then counts.
func readArchivedHeight(directory string, owner Owner) (uint64, error) {
	record, err := readExtendedDocument[archivedRecord](getArchivedPath(directory), archivedFormat)
	if errors.Is(err, ErrCorrupt) || err == nil && record.Owner != owner {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return record.Height, nil
}

// getArchivedHeight returns the height up to which the store need not hold the blocks.
func (c *chainStore) getArchivedHeight() uint64 {
	return max(c.archivedHeight.Load(), c.progress.current.Load().ArchivedHeight)
}

// loadArchivedHeight follows openProgress, which decides the owner.
func (c *chainStore) loadArchivedHeight() error {
	height, err := readArchivedHeight(c.directory, c.progress.current.Load().Owner)
	c.archivedHeight.Store(height)
	return err
}

// raiseArchivedHeight writes the file that earlier releases read too. Only the archiver calls it.
func (c *chainStore) raiseArchivedHeight(height uint64) error {
	if height <= c.getArchivedHeight() {
		return nil
	}
	err := writeFixedDocument(getArchivedPath(c.directory), archivedFormat, &archivedRecord{height, c.progress.current.Load().Owner})
	if err == nil {
		c.archivedHeight.Store(height)
	}
	return c.checkWrite(err)
}

// getUnservedHeight returns the highest archived block that the store cannot read from its archive,
// or 0. FreeSpace, a lost catalog and the command `store archive` of earlier releases leave such blocks.
func (c *chainStore) getUnservedHeight() uint64 {
	height := c.getArchivedHeight()
	if c.archive == nil || height == 0 {
		return height
	}
	end := c.catalog.current.Load().findUnverifiedEnd(height/c.limits.chainSegmentSize + 1)
	return min(max(end*c.limits.chainSegmentSize, 1)-1, height)
}

// AssignOwner gives the closed store in directory to owner, together with its archived height.
func AssignOwner(directory string, owner Owner) error {
	newest, _, others, err := readSnapshots(directory)
	if err != nil {
		return err
	}
	var file progressFile
	if err := file.loadProgress(directory, getHighestSnapshotHeight(newest, others)); err != nil {
		return err
	}
	return file.assignOwner(owner)
}

// assignOwner copies the archived height, because the file of the previous owner no longer counts.
func (f *progressFile) assignOwner(owner Owner) error {
	height, err := readArchivedHeight(filepath.Dir(f.path), f.current.Load().Owner)
	if err != nil {
		return err
	}
	return f.saveProgress(func(p *progress) { p.Owner, p.ArchivedHeight = owner, max(p.ArchivedHeight, height) })
}
