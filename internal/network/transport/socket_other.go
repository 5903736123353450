//go:build !linux

package transport

func (s *socket) setOptions() {}

// getSendState reports no round trip, so a connection keeps to one stripe.
func (s *socket) getSendState() sendState { return sendState{} }
