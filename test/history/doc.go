// Package history records what clients, monitors and signers send and receive, and checks the
// record against the service's promises. Its verification follows the public formats, and shares no
// code with the product's verifiers. The constants of type Check state what it checks.
//
// # Use
//
//	checker, err := history.New(history.Config{Policy: policy, Honest: protocol.AllParties})
//	monitors.Go(func() { checker.RunMonitors(monitorContext) })
//	options.OnResult = checker.RecordOutcome
//	_, err = loadgen.Run(ctx, options)
//	stopMonitors()
//	monitors.Wait()
//	report := checker.Finish(finishContext) // It retries until the context ends.
//	err = report.GetError()
//
// Send every other request through Checker.NewClient. If the log already has requests, set
// Config.FirstIndex to its size. All times come from the checker's process, so clocks need not
// agree. A report also counts its input, so that a test can fail if a check had none.
//
// A Tap records each signer's jobs, commitments and shares, through a TLS proxy between the signer
// and its replica. Call Tap.InsertProxies from devnet.Options.EditParty, and then Tap.Attach. It
// keeps every commitment, so it suits runs of minutes.
//
// This command plants defects in the product, and requires the checker to find each:
//
//	CUSTODY_MUTATIONS=1 go test ./test/history -run Mutations -v
//
// # Limits
//
//   - The checker asserts no duration. It reports the worst 10-second p99 as WorstWindowP99.
//   - Of the public log API it fetches only checkpoints, consistency proofs and entry bundles.
//   - Of proposals and ceremonies it checks only the timestamps, and "custody audit" checks the
//     rest. It sees no envelope, no cosignature that stays between replicas, and no nonce point of
//     the log key.
//   - Commitments, signing packages and shares are opaque to it. So it detects neither a repeat of
//     half a commitment, nor a share that uses another nonce than its job names, nor a bad share.
//   - Without the Tap, a logged request that has no receipt is compared by ID and key only.
//   - A replaced party's cosignature keeps counting for its seat.
//   - It assumes that no submitter is revoked or loses a grant, and does not see entries that are
//     logged after Finish begins.
//   - Values are compared by seeded 64-bit hashes. With 40 million requests, the chance of a false
//     violation is about 1 in 10,000.
package history
