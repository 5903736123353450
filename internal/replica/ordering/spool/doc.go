// Package spool keeps accepted envelopes on disk until they are in the block store or expired, so
// that a block stays available if all its voters lose power.
//
// The spool is a series of record logs of package durable. A record is a zero byte, the envelope's
// not_after_ms (8 bytes), its digest (32 bytes) and its frame. So a start skips the applied and
// expired envelopes without decoding them. A file is deleted once all its envelopes have expired in
// block time.
package spool
