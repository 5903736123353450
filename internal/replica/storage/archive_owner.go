package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage/bucket"
)

var archiveOwnerFormat = durable.Format{Magic: "CSTDAOWN", Version: 1}

const archiveOwnerName = "owner"

// archiveOwner is the content of the object `owner`. Only InitializeArchive writes it, so a replica
// never takes a wrong location, such as the mount point of an absent file system, for its archive.
type archiveOwner struct {
	// ArchiveID is random. A change of it makes the archiver list the objects at once.
	ArchiveID [16]byte
	Owner     Owner
}

// InitializeArchive marks the location as the archive of owner, unless it is already. It refuses that of another owner.
func InitializeArchive(ctx context.Context, location bucket.Bucket, owner Owner) (isCreated bool, err error) {
	if _, err := readArchiveID(ctx, location, owner); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	created := archiveOwner{Owner: owner}
	rand.Read(created.ArchiveID[:])
	body, err := binary.Append(nil, binary.BigEndian, created)
	if err != nil {
		return false, err
	}
	if err := putBytes(ctx, location, archiveOwnerName, durable.EncodeDocument(archiveOwnerFormat, body)); err != nil {
		return false, err
	}
	_, err = readArchiveID(ctx, location, owner)
	return err == nil, err
}

// readArchiveID fails unless the location is the archive of owner.
func readArchiveID(ctx context.Context, location bucket.Bucket, owner Owner) (id [16]byte, err error) {
	var stored archiveOwner
	data, err := location.ReadObject(ctx, archiveOwnerName, 0, int64(durable.HeaderSize+binary.Size(stored)+durable.ChecksumSize))
	if errors.Is(err, fs.ErrNotExist) {
		return id, fmt.Errorf("%w; check archive.url and its file system, or for a new archive run `custody store init-archive`", err)
	} else if err != nil {
		return id, err
	}
	body, err := durable.DecodeDocument(archiveOwnerName, archiveOwnerFormat, data)
	if err == nil {
		_, err = binary.Decode(body, binary.BigEndian, &stored)
	}
	if err != nil {
		return id, fmt.Errorf("the archive's object %q is invalid: %w; if the archive is this party's, remove that object and run `custody store init-archive`", archiveOwnerName, err)
	}
	if stored.Owner != owner {
		return id, fmt.Errorf("the archive belongs to %s of cluster %s, expected %s of cluster %s; give each party its own archive.url",
			stored.Owner.Party, stored.Owner.ClusterID, owner.Party, owner.ClusterID)
	}
	return stored.ArchiveID, nil
}

func putBytes(ctx context.Context, location bucket.Bucket, name string, content []byte) error {
	return location.PutObject(ctx, name, bytes.NewReader(content), int64(len(content)))
}
