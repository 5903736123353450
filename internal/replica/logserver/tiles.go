package logserver

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/gzip"

	"github.com/purlane/custody/internal/replica/storage"
)

const (
	tileHeight   = 8
	maxTileLevel = 63

	cachedBundleCount   = 256
	maxCachedBundleSize = 128 << 10
)

// tileAddress selects the first width hashes or entries of a tile.
type tileAddress struct {
	number, width uint64
}

// tilePathPattern matches the canonical <N>[.p/<W>] of C2SP tlog-tiles: N in
// groups of three digits, all but the last prefixed with x.
var tilePathPattern = regexp.MustCompile(`^((?:x\d{3}/){0,5}\d{3})(?:\.p/([1-9]\d{0,2}))?$`)

func parseTileAddress(path string) (tileAddress, error) {
	address := tileAddress{width: storage.TileWidth}
	match := tilePathPattern.FindStringSubmatch(path)
	if match == nil || strings.HasPrefix(path, "x000") {
		return address, newStatusError(http.StatusBadRequest, "tile path is %.48q, expected the form x001/x234/067 or 067.p/8", path)
	}
	for _, character := range match[1] {
		if character != 'x' && character != '/' {
			address.number = 10*address.number + uint64(character-'0')
		}
	}
	if match[2] != "" {
		address.width, _ = strconv.ParseUint(match[2], 10, 64)
		if address.width >= storage.TileWidth {
			return address, newStatusError(http.StatusBadRequest, "partial tile width is %d, expected 1 to %d", address.width, storage.TileWidth-1)
		}
	}
	return address, nil
}

// checkTileExists succeeds for every prefix of a tile that the local tree has,
// and so for the partial tiles of every size up to its own.
func (v *view) checkTileExists(level uint64, address tileAddress) error {
	size := v.store.GetSize()
	hashCount := size >> (tileHeight * level)
	if address.number > hashCount/storage.TileWidth || address.number*storage.TileWidth+address.width > hashCount {
		return newStatusError(http.StatusNotFound, "the tile is beyond this party's tree of size %d", size)
	}
	return nil
}

func (v *view) serveCheckpoint(*http.Request, string) (response, error) {
	note, _ := v.source.GetPublished()
	return response{body: note, contentType: contentTypeText}, nil
}

func (v *view) serveHashTile(_ *http.Request, argument string) (response, error) {
	levelText, path, _ := strings.Cut(argument, "/")
	level, err := parseNumber("tile level", levelText)
	if err != nil {
		return response{}, err
	}
	if level > maxTileLevel {
		return response{}, newStatusError(http.StatusBadRequest, "tile level is %d, expected 0 to %d", level, maxTileLevel)
	}
	address, err := parseTileAddress(path)
	if err != nil {
		return response{}, err
	}
	if err := v.checkTileExists(level, address); err != nil {
		return response{}, err
	}
	body := make([]byte, 0, address.width*32)
	for i := range address.width {
		index := address.number*storage.TileWidth + i
		hash, err := v.reader.ReadSubtreeHash(index<<(tileHeight*level), (index+1)<<(tileHeight*level))
		if err != nil {
			return response{}, err
		}
		body = append(body, hash[:]...)
	}
	return response{body: body, contentType: contentTypeBinary, isImmutable: true}, nil
}

func (v *view) serveEntryBundle(request *http.Request, argument string) (response, error) {
	address, err := parseTileAddress(argument)
	if err != nil {
		return response{}, err
	}
	if err := v.checkTileExists(0, address); err != nil {
		return response{}, err
	}
	result := response{contentType: contentTypeBinary, isImmutable: true, isNegotiated: true, isGzipped: isGzipAccepted(request.Header)}
	if result.isGzipped {
		result.body, _ = v.bundles.compressed.Get(address)
		if result.body != nil {
			return result, nil
		}
	}
	result.body = make([]byte, 0, 128*address.width)
	for i := range address.width {
		entry, err := v.reader.ReadEntry(address.number*storage.TileWidth + i)
		if err != nil {
			return response{}, err
		}
		result.body = appendEntry(result.body, entry)
	}
	v.bulkAdmission.chargeCost(time.Duration(len(result.body)) * costPerByte)
	if result.isGzipped {
		result.body = v.bundles.compressBundle(address, result.body)
	}
	return result, nil
}

func appendEntry(body, entry []byte) []byte {
	return append(binary.BigEndian.AppendUint16(body, uint16(len(entry))), entry...)
}

// isGzipAccepted reports whether Accept-Encoding lists gzip with a nonzero weight.
func isGzipAccepted(header http.Header) bool {
	for _, line := range header.Values("Accept-Encoding") {
		for item := range strings.SplitSeq(strings.ToLower(line), ",") {
			coding, parameter, hasWeight := strings.Cut(item, ";")
			if strings.TrimSpace(coding) == "gzip" {
				weight, _ := strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64)
				return !hasWeight || weight > 0
			}
		}
	}
	return false
}

// bundleCache holds compressed entry bundles, since all monitors fetch the same ones.
type bundleCache struct {
	compressed *lru.Cache[tileAddress, []byte]
}

func newBundleCache() *bundleCache {
	compressed, _ := lru.New[tileAddress, []byte](cachedBundleCount) // It fails only for a size below 1.
	return &bundleCache{compressed: compressed}
}

func (c *bundleCache) compressBundle(address tileAddress, plain []byte) []byte {
	compressed := compressBody(plain)
	if cap(compressed) <= maxCachedBundleSize {
		c.compressed.Add(address, compressed)
	}
	return compressed
}

var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an invalid level.
	return compressor
}}

func compressBody(plain []byte) []byte {
	compressor := compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	var buffer bytes.Buffer
	compressor.Reset(&buffer)
	_, _ = compressor.Write(plain) // A buffer accepts every write.
	_ = compressor.Close()
	return buffer.Bytes()
}

func (v *view) checkEntryExists(index uint64) error {
	if size := v.store.GetSize(); index >= size {
		return newStatusError(http.StatusNotFound, "entry %d is beyond this party's tree of size %d", index, size)
	}
	return nil
}

func (v *view) serveEntry(_ *http.Request, argument string) (response, error) {
	index, err := parseNumber("index", argument)
	if err != nil {
		return response{}, err
	}
	if err := v.checkEntryExists(index); err != nil {
		return response{}, err
	}
	entry, err := v.reader.ReadEntry(index)
	return response{body: entry, contentType: contentTypeBinary, isImmutable: true}, err
}
