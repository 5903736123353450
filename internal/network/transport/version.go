package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const versionWarningInterval = 10 * time.Second

// VersionError reports an authenticated peer that uses another version of a lane.
type VersionError struct{ Dialer, Listener Lane }

func (e *VersionError) Error() string {
	return fmt.Sprintf("the connecting program uses protocol %s and the replica uses %s; upgrade the one with the lower version", e.Dialer, e.Listener)
}

func (l Lane) getCurrentVersion() Lane  { return Lane(path.Dir(string(l)) + "/2") }
func (l Lane) getPreviousVersion() Lane { return Lane(path.Dir(string(l)) + "/1") }

// refuseVersion1Calls answers each call of a version 1 client with a Failure whose
// detail is mismatch, the only text from a replica that such a client displays. It
// answers pings normally, or else the client makes no call. It returns when conn fails.
func refuseVersion1Calls(conn io.ReadWriter, mismatch *VersionError) {
	const (
		idTag, failureTag    = 1 << 3, 3<<3 | 2 // in ClientRequest and ClientResponse
		reasonTag, detailTag = 1 << 3, 2<<3 | 2 // in Failure
		reasonUnavailable    = 2
	)
	failure := protowire.AppendString([]byte{reasonTag, reasonUnavailable, detailTag}, mismatch.Error())
	for {
		var size uint32
		if binary.Read(conn, binary.BigEndian, &size) != nil {
			return
		}
		if size == keepaliveMarker {
			continue
		}
		start := make([]byte, min(size, 1+binary.MaxVarintLen64))
		if _, err := io.ReadFull(conn, start); err != nil || size == 0 || start[0] != idTag {
			return
		}
		_, _ = io.CopyN(io.Discard, conn, int64(size)-int64(len(start))) // An error recurs at the next read.
		id, _ := protowire.ConsumeVarint(start[1:])
		response := protowire.AppendVarint([]byte{idTag}, id)
		if isCall := int(size) > len(response); isCall {
			response = protowire.AppendBytes(append(response, failureTag), failure)
		}
		if _, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(response))), response...)); err != nil {
			return
		}
	}
}
