// Package admission queues and sheds the streams of an HTTP/2 connection before the HTTP/2 server
// reads them. Inside that server, a call that is refused or abandoned costs half as much CPU time
// as one that is served, so callers that retry would keep it overloaded. The server remains
// responsible for validation, settings, flow control, timeouts and shutdown.
//
// # Streams
//
// A new stream waits, as bytes and without a goroutine, while frames of the connection and of
// running calls overtake it. The wait ends with one of these events:
//
//   - The Limiter permits the stream. The server reads it, and all its later frames.
//   - The caller resets it. It is dropped.
//   - It has waited for the Limiter's wait limit. It is dropped, and gets Options.Refusal at the
//     age RefusalAge, which paces a caller that ignores Retry-After. A stream that is still
//     uploading a large body passes without a permit instead, because curl loses a response that
//     interrupts its upload.
//   - The caller sends GOAWAY, or the gateway shuts down. The server reads it without a permit.
//
// The wait limit is 1 s, so that a burst is not refused. For 10 s after a stream has reached it, it
// is 0.5 s. A wait beyond 0.5 s is deducted from the call's timeout. The limit depends neither on the
// cluster's latency nor on the timeouts of callers: a gateway that lacks CPU time cannot tell its
// own slowness from a stall.
//
// Once streams have been refused for a second, their Retry-After grows, so that the retries arrive
// at the rate at which streams start, or over 8 s.
//
// # Permits
//
// A fixed limit on running calls would cap the throughput of a distant cluster, and refuse calls
// during a short stall. So permits follow the CPU instead. The Limiter issues them while Go's run
// queue is short, so that running calls take the CPU first. It also issues three for every four
// calls that succeed within 1.5 s, so that new calls start while a short backlog takes all CPU
// time, and always one each millisecond, so that handshakes cannot exclude all calls. When the
// cluster is the bottleneck, the gateway has spare CPU time, and the SDK queues and refuses calls.
//
// A batch needs a further permit for every two requests. It starts at once and takes them
// afterwards, while the next batch waits. So an idle gateway delays no batch, and a single call
// competes with at most two batches for each permit, since batches of lookups have their own queue. A batch that succeeds quickly while another
// lacks permits returns additional ones, because a gateway that shares its core sees a long run
// queue at any load.
//
// # HTTP/1.1 and new connections
//
// An HTTP/1.1 call waits for the same permits in its handler. A refused one keeps its connection,
// because a handshake costs more than a refusal. New connections wait in the kernel's accept queue,
// and the listener takes them only while the run queue is short, or at a low rate. It closes a
// connection before its handshake if the caller has left or has waited too long.
//
// # The state of a connection
//
//   - Streams pass in order, so to the server a dropped stream is an ID that the caller has
//     skipped. Its later frames are discarded.
//   - HPACK has state, so each header block is decoded and rewritten as literals.
//   - The receive window is returned for dropped data. The bodies of refusals borrow from the send
//     window, and the server's data is held back until the caller's next increments have repaid
//     that.
//   - Oversized headers would make the server end the connection. So a small request takes their
//     place, which the handler answers with 431.
//   - The socket is not read while a connection holds 32 MiB, or 32 KiB before its first
//     authenticated call.
//   - An idle connection holds no buffer for input or output. The framers keep theirs, and
//     Options.OnGrowth reports those.
//
// Go 1.27 has no way to select the server's write scheduler, and its own visits every open stream
// for each frame. That costs up to 13% of the goodput under overload, and the build tag http2legacy
// restores the earlier server.
package admission
