// Package faults runs a real cluster under open-loop load while parties crash, pause, are cut off,
// lose their disks or misbehave, and gives the record to package history. TestFaults checks the
// promises at a low rate. BenchmarkFaults checks them at the peak rate, with one cluster for each
// scenario, and measures the latency. docs/design/testing.md has the commands.
//
// # A scenario
//
// The faulty parties are the current leader and its successor, unless the attack is on an honest
// leader. The fault lasts until the load, one gateway call and one gateway batch have their
// receipts. Afterwards every honest party must catch up under the load. No honest party may be
// blamed for invalid data, vote for an invalid block, sign a forged job or use a nonce twice.
//
// Each scenario also requires evidence that its fault had an effect, such as a change of leader or
// the SDK's blame of the right party. So a scenario cannot pass because its fault was never
// injected. Forged receipts, false refusals and false suspicion are checked by the changed messages
// and by the history, not by blame.
//
// The benchmark also requires a worst-window p99 under 2 s without a miss. In the schedules of
// package schedule, each step that needs a party which was away for T must give a receipt within
// the return bound of 1 s + T/6. -bandwidth sets the limit of the "limited" scenarios, and
// -tap=false removes the checker's extra hop in front of each signer.
//
// # The benchmark on another machine
//
// That machine needs neither Go nor the repository:
//
//	go build -o custody ./cmd/custody
//	go build -o byzantineproxy ./test/byzantine/byzantineproxy
//	go test -c -o faults.test ./test/faults
//	CUSTODY_TEST_BINARY=./custody CUSTODY_TEST_PROXY_BINARY=$PWD/byzantineproxy \
//	  ./faults.test -test.run - -test.bench Faults -test.benchtime 1x -rate 12000 -rtt 30ms -tap=false | grep '^{'
//
// Each scenario prints one line of JSON, also if it fails. A latency is null if it is infinite or
// was not measured.
//
//   - worst_window_p99_ms is the highest p99 of any 10 seconds, with misses as infinite.
//   - lasting_p99_ms is the p99 of the last two thirds of -fault-duration.
//   - longest_stall_ms is the longest time in which an answer was due and none came.
//   - violations counts those of the history and the load's wrong answers.
//   - figures has what only some scenarios measure, and worst_return the worst step of a schedule.
//
// # Limits
//
// The scenario kill-all sends SIGKILL, which loses no unsynced write, so it is not a power loss. No
// scenario freezes a key of the load.
package faults
