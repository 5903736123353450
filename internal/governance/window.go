package governance

const (
	windowMS = 24 * 60 * 60 * 1000
	// bucketMS is the longest that a payout can count beyond windowMS.
	bucketMS = 15 * 60 * 1000
)

// spendingBucket sums the payouts of one aligned interval of bucketMS.
type spendingBucket struct {
	lastMS     uint64 // the time of its last payout
	minorUnits uint64
}

// spendingWindow is an upper bound on the payouts of the last windowMS, in at most
// 97 buckets. A bucket counts in full until its last payout leaves the window.
// Sums saturate at Unlimited. The times of its calls must not decrease.
type spendingWindow struct {
	buckets []spendingBucket // ascending by time
	total   uint64
}

func (w *spendingWindow) getTotal(timestampMS uint64) uint64 {
	if len(w.buckets) > 0 && w.buckets[0].lastMS+windowMS < timestampMS {
		buckets := w.buckets
		w.buckets, w.total = buckets[:0], 0
		for _, bucket := range buckets {
			if bucket.lastMS+windowMS >= timestampMS {
				w.buckets, w.total = append(w.buckets, bucket), min(w.total+bucket.minorUnits, Unlimited)
			}
		}
	}
	return w.total
}

func (w *spendingWindow) addAmount(timestampMS, minorUnits uint64) {
	w.total = min(w.getTotal(timestampMS)+minorUnits, Unlimited)
	if len(w.buckets) == 0 || w.buckets[len(w.buckets)-1].lastMS/bucketMS != timestampMS/bucketMS {
		w.buckets = append(w.buckets, spendingBucket{})
	}
	last := &w.buckets[len(w.buckets)-1]
	last.lastMS, last.minorUnits = timestampMS, min(last.minorUnits+minorUnits, Unlimited)
}
