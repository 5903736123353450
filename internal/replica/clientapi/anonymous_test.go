package clientapi

import "testing"

func TestLargeAnonymousFramesDisplaceOnlyEachOther(t *testing.T) {
	f := startFixture(t)
	// Each connection sends two invalid envelopes, and must count once.
	dialAndSubmit := func(label string, envelopeSize int) client {
		c := f.dialAs(label)
		for submissionID := range uint64(2) {
			c.sendSubmit(submissionID, make([]byte, envelopeSize))
			if response := c.receiveResponse(); response.GetFailure() == nil {
				t.Fatalf("%s sent %d invalid bytes and got %v, expected a failure", label, envelopeSize, response)
			}
		}
		return c
	}
	retained := []client{dialAndSubmit("anonymous", maxSmallFrameSize/2), dialAndSubmit("backend", maxSmallFrameSize)}
	oldest := dialAndSubmit("anonymous", maxSmallFrameSize)
	for range maxLargeFrameSenders {
		retained = append(retained, dialAndSubmit("anonymous", maxSmallFrameSize))
	}
	if oldest.exchangePing() != nil {
		t.Errorf("the oldest of %d senders of large frames is still connected", maxLargeFrameSenders+1)
	}
	for index, c := range retained {
		if c.exchangePing() == nil {
			t.Errorf("connection %d was closed, expected only the oldest sender of large frames to be", index)
		}
	}
}
