package logserver

import (
	"encoding/base64"
	"math/bits"
	"net/http"
	"slices"
	"strings"
)

// leafRange is the tree node over the leaves [begin, end).
type leafRange struct {
	begin, end uint64
}

// splitRange returns the child of node that contains the leaf at index, and its sibling.
func splitRange(node leafRange, index uint64) (child, sibling leafRange) {
	middle := node.begin + 1<<(bits.Len64(node.end-node.begin-1)-1)
	if index < middle {
		return leafRange{node.begin, middle}, leafRange{middle, node.end}
	}
	return leafRange{middle, node.end}, leafRange{node.begin, middle}
}

// listInclusionNodes returns the nodes of PATH in RFC 6962, section 2.1.1. It
// requires index < size.
func listInclusionNodes(index, size uint64) []leafRange {
	nodes := make([]leafRange, 0, bits.Len64(size))
	for node := (leafRange{0, size}); node.end-node.begin > 1; {
		var sibling leafRange
		node, sibling = splitRange(node, index)
		nodes = append(nodes, sibling)
	}
	slices.Reverse(nodes)
	return nodes
}

// listConsistencyNodes returns the nodes of PROOF in RFC 6962, section 2.1.2. It
// requires oldSize <= newSize.
func listConsistencyNodes(oldSize, newSize uint64) []leafRange {
	if oldSize == 0 {
		return nil
	}
	nodes, node := make([]leafRange, 0, bits.Len64(newSize)+1), leafRange{0, newSize}
	for node.end != oldSize {
		var sibling leafRange
		node, sibling = splitRange(node, oldSize-1)
		nodes = append(nodes, sibling)
	}
	if node.begin > 0 { // Otherwise node is the old root, which the verifier has.
		nodes = append(nodes, node)
	}
	slices.Reverse(nodes)
	return nodes
}

func (v *view) readHashes(nodes []leafRange) (hashes [][32]byte, err error) {
	hashes = make([][32]byte, len(nodes))
	for i, node := range nodes {
		if hashes[i], err = v.reader.ReadSubtreeHash(node.begin, node.end); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func parseNumberPair(firstName, secondName, argument string) (first, second uint64, err error) {
	firstText, secondText, _ := strings.Cut(argument, "/")
	if first, err = parseNumber(firstName, firstText); err == nil {
		second, err = parseNumber(secondName, secondText)
	}
	return first, second, err
}

func (v *view) serveInclusionProof(_ *http.Request, argument string) (response, error) {
	index, size, err := parseNumberPair("index", "size", argument)
	if err != nil {
		return response{}, err
	}
	if index >= size {
		return response{}, newStatusError(http.StatusBadRequest, "index is %d, expected less than size %d", index, size)
	}
	return v.buildProofResponse(size, listInclusionNodes(index, size))
}

func (v *view) serveConsistencyProof(_ *http.Request, argument string) (response, error) {
	oldSize, newSize, err := parseNumberPair("old_size", "new_size", argument)
	if err != nil {
		return response{}, err
	}
	if oldSize > newSize {
		return response{}, newStatusError(http.StatusBadRequest, "old_size is %d, expected at most new_size %d", oldSize, newSize)
	}
	return v.buildProofResponse(newSize, listConsistencyNodes(oldSize, newSize))
}

func (v *view) checkSizeReached(size uint64) error {
	if localSize := v.store.GetSize(); size > localSize {
		return newStatusError(http.StatusNotFound, "size %d is beyond this party's tree of size %d", size, localSize)
	}
	return nil
}

func (v *view) buildProofResponse(size uint64, nodes []leafRange) (response, error) {
	if err := v.checkSizeReached(size); err != nil {
		return response{}, err
	}
	hashes, err := v.readHashes(nodes)
	if err != nil {
		return response{}, err
	}
	body := append(make([]byte, 0, 16+48*len(hashes)), `{"hashes":[`...)
	for i := range hashes {
		if i > 0 {
			body = append(body, ',')
		}
		body = append(base64.StdEncoding.AppendEncode(append(body, '"'), hashes[i][:]), '"')
	}
	return response{body: append(body, "]}\n"...), contentType: contentTypeJSON, isImmutable: true}, nil
}
