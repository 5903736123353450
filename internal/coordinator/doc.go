// Package coordinator runs FROST sessions with the parties' signers, for the SDK and for a replica
// that publishes checkpoints. It adds nonce commitments, jobs and a clock to package scheduler,
// which makes every decision. Its owner receives on the connections and waits for the events of
// each task, and the coordinator calls nothing back.
//
// A task has up to 256 requests, or 1,024 once block version 5 is active and every signer announces
// that size. A session is verified once it has all its results, even if another session has
// completed the task by then. The shares of a session that a signer refuses or never answers are
// discarded without verification.
//
// A new connection asks for poolDepthStep nonces, and never for more than that beyond those it has
// received. So a returning party fills a deep pool in steps, and its first results do not wait
// behind megabytes of commitments. While the link to a party is congested, or has more than
// compressionQueueSize bytes waiting, its packages have compressed points, which its relay expands.
package coordinator
