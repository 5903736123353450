package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"

	"github.com/purlane/custody/client"
)

// The client protocol is a pipelined gob stream over plain TCP. The client sends
// batches as byte slices. The server sends an empty reply when it is ready, and
// then replies in any order.

type digest = [sha256.Size]byte

// A reply is a committed CometBFT block, or the answer to one Tessera batch.
type reply struct {
	Batches []batchResult
	// Height and BlockHash are set by CometBFT.
	Height    int64
	BlockHash []byte
	// Checkpoint is set by Tessera, and covers all indexes of the reply.
	Checkpoint []byte
}

type batchResult struct {
	// Digest is the SHA-256 hash of the batch.
	Digest digest
	// FirstIndex is CometBFT's index of the first request; the others follow it.
	FirstIndex uint64
	// Indexes holds Tessera's index of each request.
	Indexes []uint64
	// Refusal is the server's error, if it did not accept the batch.
	Refusal string
}

// appendRequest appends a length-prefixed entry to batch.
func appendRequest(batch []byte, request client.Request) []byte {
	batch = binary.BigEndian.AppendUint32(batch, uint32(2+len(request.RequestID)+len(request.KeyID)+len(request.Message)))
	batch = append(append(batch, byte(len(request.RequestID))), request.RequestID...)
	batch = append(append(batch, byte(len(request.KeyID))), request.KeyID...)
	return append(batch, request.Message...)
}

// splitBatch returns the entries of batch, which alias it.
func splitBatch(batch []byte) (entries [][]byte, err error) {
	for len(batch) > 0 {
		if len(batch) < 4 || uint64(binary.BigEndian.Uint32(batch)) > uint64(len(batch)-4) {
			return nil, fmt.Errorf("entry %d is truncated: %d bytes remain", len(entries), len(batch))
		}
		end := 4 + int(binary.BigEndian.Uint32(batch))
		entries, batch = append(entries, batch[4:end]), batch[end:]
	}
	return entries, nil
}

// An address is a server's client address. The server also uses the next port,
// for CometBFT's peer-to-peer traffic or Tessera's tiles.
type address struct {
	host string
	port int
}

// UnmarshalText parses HOST:PORT.
func (a *address) UnmarshalText(text []byte) error {
	host, portText, err := net.SplitHostPort(string(text))
	if err != nil {
		return err
	}
	port, err := strconv.Atoi(portText)
	if err != nil || port < 1 || port > 65534 || host == "" {
		return fmt.Errorf("address is %q, expected a host and a port from 1 to 65534", text)
	}
	*a = address{host, port}
	return nil
}

func (a address) String() string { return net.JoinHostPort(a.host, strconv.Itoa(a.port)) }

func (a address) addToPort(offset int) address { return address{a.host, a.port + offset} }

// deriveSeed returns a key seed that anybody can compute, so that the machines
// of a benchmark exchange no files.
func deriveSeed(purpose string, index int) []byte {
	seed := sha256.Sum256(fmt.Appendf(nil, "custody peers %s %d", purpose, index))
	return seed[:]
}
