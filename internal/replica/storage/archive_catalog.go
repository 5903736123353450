package storage

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

var catalogFormat = durable.Format{Magic: "CSTDCATL", Version: 1}

const (
	// catalogName is the name of the store's file, and of the archive's encrypted object.
	catalogName = "catalog"
	// maxCatalogBytes is four times the catalog of ten years with every object corrupt.
	maxCatalogBytes = 64 << 20
	catalogKeyInfo  = "custody/archive-catalog/v1"
)

// catalog lists the objects that this party has read back from its archive, wherever that was then. A published value is immutable.
type catalog struct {
	catalogHeader
	// Chain is indexed by segment.
	Chain []chainSegment
	// Corrupt lists the objects that have failed a read, or that a listing has lacked, since their last verification.
	Corrupt []objectID
}

type catalogHeader struct {
	Owner Owner
	// Sequence counts the changes of the fields other than Local.
	Sequence uint64
	// ListKey authenticates the ID lists. It is random, so they outlive a change of the replica's secret.
	ListKey [32]byte
	// LevelCounts has the number of verified segments of each level, from the first. That of level 0 includes the ID lists.
	LevelCounts [levelCount]uint64
	// Root is that of the entries in the verified segments.
	Root [32]byte
	// LeavingCount is the number of segments of chunks, from the first, that the store no longer has to hold.
	LeavingCount uint64
	// ArchivedHeight is the height up to which the store no longer has to hold blocks.
	ArchivedHeight uint64
	Local          localCatalog
}

// localCatalog is true only for the store that has written it, so the archive's copy has zeros there.
type localCatalog struct {
	// The archive whose getStampedArchiveID is ArchiveID was last listed at ListedAtMS, or never if that
	// is 0. It had no object of a table from the segment in ListedEnds on.
	ArchiveID  [16]byte
	ListedAtMS uint64
	ListedEnds [tableIDLists + 1]uint64
	// The first PendingCount segments of chunks were leaving at the block with PendingHeight and
	// PendingTimeMS. The first DeletableCount have been leaving for long enough.
	PendingCount, PendingHeight, PendingTimeMS, DeletableCount uint64
	// The last pass of the scrubber began at ScrubStartMS. While it runs, NextScrubbed is its position.
	ScrubStartMS uint64
	IsScrubbing  bool
	NextScrubbed objectID
}

// chainSegment describes the last block of a segment, which authenticates the others.
type chainSegment struct {
	// LastDigest is known if this segment or the next one is verified.
	LastDigest protocol.Digest
	LastTimeMS uint64
	IsVerified bool
}

// countSegments returns the number above the highest segment of table that the catalog can list.
func (c *catalog) countSegments(table TableID) uint64 {
	switch table {
	case TableBlocks:
		return uint64(len(c.Chain))
	case tableIDLists:
		return c.LevelCounts[0]
	case TableAttachments:
		return 0
	default:
		return c.LevelCounts[table]
	}
}

func (c *catalog) hasObject(id objectID) bool {
	return id.Segment < c.countSegments(id.Table) && (id.Table != TableBlocks || c.Chain[id.Segment].IsVerified)
}

// listObjectsFrom yields the verified objects from first on, table by table.
func (c *catalog) listObjectsFrom(first objectID) iter.Seq[objectID] {
	return func(yield func(objectID) bool) {
		for id := first; id.Table <= tableIDLists; id = (objectID{Table: id.Table + 1}) {
			for ; id.Segment < c.countSegments(id.Table); id.Segment++ {
				if c.hasObject(id) && !yield(id) {
					return
				}
			}
		}
	}
}

// findUnverifiedEnd returns the number above the highest of the first end segments of the chain that is not verified, or 0.
func (c *catalog) findUnverifiedEnd(end uint64) uint64 {
	for end > 0 && c.hasObject(objectID{TableBlocks, end - 1}) {
		end--
	}
	return end
}

func (c *catalog) marshalFields() []byte {
	// The types have fixed sizes, so encoding cannot fail.
	encoded, _ := binary.Append(nil, binary.BigEndian, c.catalogHeader)
	encoded, _ = binary.Append(encoded, binary.BigEndian, [2]uint32{uint32(len(c.Chain)), uint32(len(c.Corrupt))})
	encoded, _ = binary.Append(encoded, binary.BigEndian, c.Chain)
	encoded, _ = binary.Append(encoded, binary.BigEndian, c.Corrupt)
	return encoded
}

func parseCatalog(encoded []byte) (*catalog, error) {
	parsed, input := new(catalog), bytes.NewReader(encoded)
	var counts [2]uint32
	err := errors.Join(binary.Read(input, binary.BigEndian, &parsed.catalogHeader), binary.Read(input, binary.BigEndian, &counts))
	if err != nil || int(counts[0])*binary.Size(chainSegment{})+int(counts[1])*binary.Size(objectID{}) != input.Len() {
		return nil, durable.NewCorruptError("the catalog has %d bytes, which its counts do not explain", len(encoded))
	}
	parsed.Chain, parsed.Corrupt = make([]chainSegment, counts[0]), make([]objectID, counts[1])
	err = errors.Join(binary.Read(input, binary.BigEndian, parsed.Chain), binary.Read(input, binary.BigEndian, parsed.Corrupt))
	if slices.ContainsFunc(parsed.Corrupt, func(id objectID) bool { return id.Table > tableIDLists }) {
		return nil, durable.NewCorruptError("the catalog names an unknown table")
	}
	return parsed, err
}

func newCatalogCipher(secret []byte, owner Owner) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, owner.ClusterID[:], catalogKeyInfo, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// encryptCatalog returns the archive's object: the header, a nonce and one ciphertext.
func encryptCatalog(aead cipher.AEAD, plain catalog) []byte {
	plain.Local = localCatalog{}
	return aead.Seal(catalogFormat.EncodeHeader(0), nil, plain.marshalFields(), catalogFormat.EncodeHeader(0))
}

func decryptCatalog(aead cipher.AEAD, object []byte) (*catalog, error) {
	if err := catalogFormat.CheckHeader(catalogName, object, 0); err != nil {
		return nil, err
	}
	plain, err := aead.Open(nil, nil, object[durable.HeaderSize:], object[:durable.HeaderSize])
	if err != nil {
		return nil, errors.New("the catalog is damaged, or was written with another secret")
	}
	return parseCatalog(plain)
}

// catalogFile is the store's copy of the catalog. It is empty for a store that has had no archive.
type catalogFile struct {
	path     string
	current  atomic.Pointer[catalog]
	mutex    sync.Mutex // serializes saveCatalog, and guards isClosed
	isClosed bool
}

// loadCatalog takes a file that is corrupt or of another owner for empty. The archive's copy then replaces it.
// owner is zero for a store that is opened offline without one.
func (f *catalogFile) loadCatalog(directory string, owner Owner) (corruption, err error) {
	f.path = filepath.Join(directory, catalogName)
	f.current.Store(&catalog{catalogHeader: catalogHeader{Owner: owner}})
	body, err := durable.ReadDocument(f.path, catalogFormat)
	var loaded *catalog
	if err == nil {
		loaded, err = parseCatalog(body)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, ErrCorrupt):
		return err, nil
	case err != nil:
		return nil, err
	case loaded.Owner != owner && owner != Owner{}:
		return durable.NewCorruptError("%s is of another party or cluster", f.path), nil
	}
	f.current.Store(loaded)
	return nil, nil
}

// closeCatalog refuses all later changes.
func (f *catalogFile) closeCatalog() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}

// saveCatalog publishes the result of change once it is durable. change must clone a slice before it modifies it.
func (f *catalogFile) saveCatalog(change func(*catalog)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return os.ErrClosed
	}
	next := *f.current.Load()
	change(&next)
	if err := durable.WriteDocument(f.path, catalogFormat, next.marshalFields()); err != nil {
		return err
	}
	f.current.Store(&next)
	return nil
}
