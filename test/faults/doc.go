// Package faults runs a real cluster under load while parties crash, pause, are
// cut off, lose their disks or misbehave. TestFaults checks the promises at a low
// rate; BenchmarkFaults checks them at the peak rate and measures latency.
package faults
