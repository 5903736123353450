package dkg_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
)

// generateKeys runs the seven signers in parallel, and returns the total and the longest time of Apply.
func generateKeys(b *testing.B, keyCount int) (c *dkgtest.Cluster, total, longest time.Duration) {
	c = dkgtest.NewCluster(b, identities)
	c.CreateKeys(createKeyIDs(keyCount)...)
	for logSize := 0; logSize != len(c.Log); {
		logSize = len(c.Log)
		messages := make([][][]byte, len(c.Signers))
		var group sync.WaitGroup
		for i, signer := range c.Signers {
			group.Go(func() { messages[i] = c.CollectMessages(signer) })
		}
		group.Wait()
		for _, bodies := range messages {
			for _, body := range bodies {
				m, start := c.ParseMessage(body), time.Now()
				c.ApplyMessage(m, body)
				elapsed := time.Since(start)
				total, longest = total+elapsed, max(longest, elapsed)
			}
		}
	}
	if count := len(c.Signers[0].Shares); count != keyCount+1 {
		b.Fatalf("party-1 has %d shares, expected %d", count, keyCount+1)
	}
	return c, total, longest
}

// BenchmarkGenerateKeys has no network and no disk, and uses one core for each party.
func BenchmarkGenerateKeys(b *testing.B) {
	for _, keyCount := range []int{2000, 100_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			for b.Loop() {
				c, total, longest := generateKeys(b, keyCount)
				logBytes := 0
				for _, record := range c.Log {
					logBytes += len(record.Entry) + len(record.Attachment)
				}
				b.ReportMetric(float64(logBytes)/float64(keyCount), "logged-bytes/key")
				b.ReportMetric(float64(total.Microseconds()), "µs-in-Apply")
				b.ReportMetric(float64(longest.Microseconds()), "µs-longest-Apply")
			}
		})
	}
}

func BenchmarkRebuildShares(b *testing.B) {
	c, _, _ := generateKeys(b, 2*dkg.MaxCeremonyKeys)
	for b.Loop() {
		c.CollectMessages(c.NewSigner(1))
	}
}
