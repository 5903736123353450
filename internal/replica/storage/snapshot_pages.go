package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
)

// Each page of the snapshots is one file, whose name is its digest in hexadecimal. A file gets that name
// only when its content is durable, and the name is durable before a snapshot refers to it.
var pageFormat = durable.Format{Magic: "CSTDPAGE", Version: 1}

const (
	pageDirectory = "pages"
	// maxPageWrites lets the syncs of new pages share commits of the file system.
	maxPageWrites = 8
	// pagesPerScrubStep verifies the pages of ten million keys in about 20 minutes.
	pagesPerScrubStep = 32
)

type digestSet map[protocol.Digest]bool

// pageFiles is what a snapshotSet knows of its pages. The set's mutex guards all but newest.
type pageFiles struct {
	// digestsByHeight has the pages of each listed snapshot, and of those that the last snapshot has displaced.
	digestsByHeight map[uint64][]protocol.Digest
	// inherited has the names that Open found. An unreadable snapshot may need them, so they
	// stay until a snapshot reaches highestSnapshotHeight.
	inherited []string
	// corrupt has the pages that repairPages must read again.
	corrupt digestSet
	// nextScrubbed is the digest from which scrubPages continues.
	nextScrubbed protocol.Digest
	// newest has the pages of lastSnapshot.
	newest atomic.Pointer[map[protocol.Digest]*paged.Page]
}

func getPageName(digest protocol.Digest) string { return hex.EncodeToString(digest[:]) }

func getPagePath(directory string, digest protocol.Digest) string {
	return filepath.Join(directory, pageDirectory, getPageName(digest))
}

// listPageNames returns the names of all files in pageDirectory, which may be missing.
func listPageNames(directory string) (names map[string]bool, err error) {
	opened, err := os.Open(filepath.Join(directory, pageDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer opened.Close()
	list, err := opened.Readdirnames(0)
	names = make(map[string]bool, len(list))
	for _, name := range list {
		names[name] = true
	}
	return names, err
}

func readPage(directory string, digest protocol.Digest) (*paged.Page, error) {
	path := getPagePath(directory, digest)
	data, err := durable.ReadDocument(path, pageFormat)
	if err != nil {
		return nil, err
	}
	page := &paged.Page{Data: data}
	if page.GetDigest() != digest {
		return nil, durable.NewCorruptError("%s does not match its digest", path)
	}
	return page, nil
}

func writePages(directory string, pages map[protocol.Digest]*paged.Page) error {
	if len(pages) == 0 {
		return nil
	}
	if err := durable.CreateDirectory(filepath.Join(directory, pageDirectory)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxPageWrites)
	for digest, page := range pages {
		group.Go(func() error { return durable.StageDocument(getPagePath(directory, digest), pageFormat, page.Data) })
	}
	return group.Wait()
}

// syncPageNames follows writePages. It also covers the names that a killed process has left.
func syncPageNames(directory string, digests []protocol.Digest) error {
	if len(digests) == 0 {
		return nil
	}
	return durable.SyncDirectory(filepath.Join(directory, pageDirectory))
}

// FetchPage returns a page from source, which it does not trust.
func FetchPage(ctx context.Context, source Source, digest protocol.Digest) (page *paged.Page, err error) {
	_, err = source.FetchRecords(ctx, RecordRange{Table: TablePages, Count: 1, Digest: digest}, func(records [][]byte) error {
		fetched := &paged.Page{Data: records[0]}
		if fetched.GetDigest() != digest {
			return fmt.Errorf("the page has digest %s, expected %s", protocol.Digest(fetched.GetDigest()), digest)
		}
		page = fetched
		return nil
	})
	return page, err
}

// FindPage returns the page with digest, or nil if the store has no intact one.
func (s *snapshotSet) FindPage(digest protocol.Digest) *paged.Page {
	if page := (*s.pages.newest.Load())[digest]; page != nil {
		return page
	}
	page, _ := readPage(s.directory, digest) // The scrubber reports corruption.
	return page
}

func (s *snapshotSet) exportPage(digest protocol.Digest) [][]byte {
	if page := s.FindPage(digest); page != nil {
		return [][]byte{page.Data}
	}
	return nil
}

// pageReader reads each page at most once.
type pageReader struct {
	directory string
	mutex     sync.Mutex // guards the maps during readPages
	intact    map[protocol.Digest]*paged.Page
	// failures has an ErrCorrupt for each other page.
	failures map[protocol.Digest]error
}

func newPageReader(directory string) *pageReader {
	return &pageReader{directory: directory, intact: map[protocol.Digest]*paged.Page{}, failures: map[protocol.Digest]error{}}
}

// readPages returns those of digests that are corrupt or missing.
func (r *pageReader) readPages(digests []protocol.Digest) (corrupt []protocol.Digest, err error) {
	unread := digestSet{}
	for _, digest := range digests {
		if r.intact[digest] == nil && r.failures[digest] == nil {
			unread[digest] = true
		}
	}
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for digest := range unread {
		group.Go(func() error {
			page, err := readPage(r.directory, digest)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err == nil {
				r.intact[digest] = page
			} else if errors.Is(err, ErrCorrupt) {
				r.failures[digest], err = err, nil
			}
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(slices.Clone(digests), func(digest protocol.Digest) bool { return r.intact[digest] != nil }), err
}

// loadPages attaches the pages of the newest snapshot for which it can get them all. It returns
// that snapshot with the earlier ones, and the files of the later ones.
func (s *snapshotSet) loadPages(stored []storedSnapshot) (usable []storedSnapshot, incomplete []otherFile, err error) {
	reader := newPageReader(s.directory)
	usableCount, err := s.findCompleteSnapshot(reader, stored)
	if err != nil {
		return nil, nil, err
	}
	for _, dropped := range stored[usableCount:] {
		isUnreadable := slices.ContainsFunc(dropped.pageDigests, func(digest protocol.Digest) bool { return errors.Is(reader.failures[digest], syscall.EIO) })
		incomplete = append(incomplete, otherFile{getSnapshotPath(s.directory, dropped.info.Height), isUnreadable})
	}
	// A later snapshot would take a corrupt file for its page.
	for digest, failure := range reader.failures {
		if s.peers != nil && reader.intact[digest] == nil && !errors.Is(failure, syscall.EIO) {
			if err := os.RemoveAll(getPagePath(s.directory, digest)); err != nil {
				return nil, nil, err
			}
		}
	}
	usable = stored[:usableCount]
	s.pages.digestsByHeight, s.pages.corrupt = map[uint64][]protocol.Digest{}, digestSet{}
	for _, next := range usable {
		s.pages.digestsByHeight[next.info.Height] = next.pageDigests
	}
	last, _ := summarizeSnapshots(usable)
	last.attachPages(reader.intact)
	s.pages.newest.Store(new(indexPages(last.listPages())))
	names, err := listPageNames(s.directory)
	s.pages.inherited = slices.Collect(maps.Keys(names))
	return usable, incomplete, err
}

// findCompleteSnapshot returns the position plus 1 of a snapshot whose pages reader has, or 0.
// The snapshots share most pages, so one corrupt file can affect all. The peers then supply it.
func (s *snapshotSet) findCompleteSnapshot(reader *pageReader, stored []storedSnapshot) (int, error) {
	corruptPages := make([][]protocol.Digest, len(stored))
	for i := len(stored) - 1; i >= 0; i-- {
		var err error
		if corruptPages[i], err = reader.readPages(stored[i].pageDigests); err != nil || len(corruptPages[i]) == 0 {
			return i + 1, err
		}
	}
	for i := len(stored) - 1; i >= 0 && s.peers != nil; i-- {
		s.logger.Warn("fetching the damaged pages of a snapshot", "height", stored[i].info.Height, "page_count", len(corruptPages[i]), "cause", reader.failures[corruptPages[i][0]])
		if isComplete, err := s.fetchCorruptPages(reader, corruptPages[i]); err != nil || isComplete {
			return i + 1, err
		}
	}
	return 0, nil
}

// fetchCorruptPages waits while too few peers answer, and returns false if they lack a page.
func (s *snapshotSet) fetchCorruptPages(reader *pageReader, digests []protocol.Digest) (isComplete bool, err error) {
	for _, digest := range digests {
		for reader.intact[digest] == nil {
			page, fetchErr := FetchPage(s.ctx, s.peers, digest)
			switch {
			case s.ctx.Err() != nil:
				return false, s.ctx.Err()
			case errors.Is(fetchErr, context.DeadlineExceeded):
				s.logger.Warn("cannot fetch a damaged page yet", "path", getPagePath(s.directory, digest), "error", fetchErr)
			case fetchErr != nil:
				return false, nil //nolint:nilerr // The caller falls back to another snapshot.
			default:
				reader.intact[digest] = page
				if err := writePages(s.directory, indexPages([]*paged.Page{page})); err != nil {
					return false, err
				}
			}
		}
	}
	return true, syncPageNames(s.directory, digests)
}

func indexPages(pages []*paged.Page) map[protocol.Digest]*paged.Page {
	indexed := make(map[protocol.Digest]*paged.Page, len(pages))
	for _, page := range pages {
		indexed[page.GetDigest()] = page
	}
	return indexed
}

// addPages hashes the pages of added, and makes those durable that have no file. It requires the mutex.
func (s *snapshotSet) addPages(added *snapshot) error {
	pages := added.listPages()
	for _, page := range pages {
		added.pageDigests = append(added.pageDigests, page.GetDigest())
	}
	names, err := listPageNames(s.directory)
	if err != nil {
		return err
	}
	indexed, unwritten := indexPages(pages), map[protocol.Digest]*paged.Page{}
	for digest, page := range indexed {
		if !names[getPageName(digest)] {
			unwritten[digest] = page
			s.metrics.snapshotBytes.Add(float64(len(page.Data)))
		}
	}
	if err := writePages(s.directory, unwritten); err != nil {
		return err
	}
	s.pages.newest.Store(&indexed)
	return syncPageNames(s.directory, added.pageDigests)
}

// removeUnusedPages removes the pages that neither added nor a listed snapshot has. It requires the mutex.
func (s *snapshotSet) removeUnusedPages(added *snapshot) error {
	retained := map[uint64][]protocol.Digest{added.block.Height: added.pageDigests}
	for _, info := range s.ListSnapshots() {
		if info.Height != added.block.Height {
			retained[info.Height] = s.pages.digestsByHeight[info.Height]
		}
	}
	s.pages.digestsByHeight = retained
	if added.block.Height >= s.highestSnapshotHeight {
		s.pages.inherited = nil
	}
	unused, err := listPageNames(s.directory)
	for digest := range collectDigests(maps.Values(retained)) {
		delete(unused, getPageName(digest))
	}
	for _, name := range s.pages.inherited {
		delete(unused, name)
	}
	for name := range unused {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.directory, pageDirectory, name)))
	}
	return err
}

func collectDigests(lists iter.Seq[[]protocol.Digest]) digestSet {
	digests := digestSet{}
	for list := range lists {
		for _, digest := range list {
			digests[digest] = true
		}
	}
	return digests
}

// hasNewestPages reports whether each page of the newest snapshot has a file. It does not wait for
// the mutex, so it can report false for a snapshot that has been removed meanwhile.
func (s *snapshotSet) hasNewestPages() bool {
	newest := *s.pages.newest.Load()
	names, err := listPageNames(s.directory)
	for digest := range newest {
		if !names[getPageName(digest)] {
			return false
		}
	}
	return err == nil
}

// scrubPages checks that each page of the listed snapshots has a file, and verifies the next readCount of them.
func (s *snapshotSet) scrubPages(readCount int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var lists [][]protocol.Digest
	for _, info := range s.ListSnapshots() {
		lists = append(lists, s.pages.digestsByHeight[info.Height])
	}
	digests := slices.SortedFunc(maps.Keys(collectDigests(slices.Values(lists))), compareDigests)
	names, err := listPageNames(s.directory)
	if err != nil {
		return err
	}
	first, _ := slices.BinarySearchFunc(digests, s.pages.nextScrubbed, compareDigests)
	for i, digest := range slices.Concat(digests[first:], digests[:first]) {
		if i == readCount {
			s.pages.nextScrubbed = digest
		}
		if i < readCount || !names[getPageName(digest)] {
			if _, readErr := readPage(s.directory, digest); readErr != nil {
				s.pages.corrupt[digest], err = true, cmp.Or(err, readErr)
			}
		}
	}
	return err
}

func compareDigests(a, b protocol.Digest) int { return bytes.Compare(a[:], b[:]) }

// repairPages writes the corrupt pages of the newest snapshot again, from memory. It removes and
// returns the other corrupt pages. It requires the mutex.
func (s *snapshotSet) repairPages() (lost digestSet, err error) {
	lost, rewritten := digestSet{}, map[protocol.Digest]*paged.Page{}
	for digest := range s.pages.corrupt {
		_, err := readPage(s.directory, digest)
		switch page := (*s.pages.newest.Load())[digest]; {
		case err == nil:
		case !errors.Is(err, ErrCorrupt):
			return nil, err
		case page != nil:
			rewritten[digest] = page
		default:
			lost[digest] = true
			if err := s.checkWrite(os.RemoveAll(getPagePath(s.directory, digest))); err != nil {
				return nil, err
			}
		}
	}
	clear(s.pages.corrupt)
	return lost, s.checkWrite(cmp.Or(writePages(s.directory, rewritten), syncPageNames(s.directory, slices.Collect(maps.Keys(rewritten)))))
}

// installPages gives each of digests an intact file in a closed store.
func installPages(directory string, digests []protocol.Digest, pages []*paged.Page) error {
	supplied, unwritten := indexPages(pages), map[protocol.Digest]*paged.Page{}
	for _, digest := range digests {
		if supplied[digest] == nil {
			return fmt.Errorf("page %s of the snapshot is not among the %d supplied", digest, len(pages))
		}
		if stored, _ := durable.ReadDocument(getPagePath(directory, digest), pageFormat); !bytes.Equal(stored, supplied[digest].Data) {
			unwritten[digest] = supplied[digest]
		}
	}
	if err := writePages(directory, unwritten); err != nil {
		return err
	}
	return syncPageNames(directory, digests)
}
