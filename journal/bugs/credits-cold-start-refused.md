# A high load that began on an idle cluster was refused as an overload

Status: fixed. Rank 2.

**Found by** the model that [measured 100,000 payouts a second](../fast-network.md) on separate machines. No release had the bug.

**How it showed.** Four clients began to send 100,000 payouts/s. Up to 115,180 got `overloaded` in the first 7 s, although the cluster could sign 143,000 a second.

**Cause.** A party reported saturation whenever its estimated wait for processors and links exceeded 150 ms. Large envelopes and a few late pings raised that estimate above the whole commit of 100 ms.

**Fix.** Above about 10,000 credits a second, a commit counts as queued only if its measured wait confirms the estimate.

**Cost.** Such a party notices an overload of its processors only once a commit has waited. The [measurements](../fast-network.md#a-cold-start-was-refused) are from noisy hosts, and one client whose own host was starved was still refused.

**Test.** `TestQuickCommitsOfLargeEnvelopesAreNoSaturation`.
