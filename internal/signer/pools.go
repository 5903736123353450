package signer

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/signer/nonce"
)

const (
	// nonceCapacity takes 4.5 MiB of locked memory, which leaves room for the
	// shares of 100,000 keys under the default RLIMIT_MEMLOCK.
	nonceCapacity = 9 * wire.MaxPoolDepth
	// A refill adds what a pool lacks, within these bounds. So it fits
	// one message, and holds a worker for at most about 2 ms.
	minRefillSize = 64
	maxRefillSize = wire.BaseSigningItems

	// maxReservedNonces bounds the reservations, which are beyond the budget.
	maxReservedNonces = 2 * wire.MaxPoolDepth

	// A pool's usedDepth falls by 1/useDecayDivisor in each reclaimInterval, so that a pause in its load causes no eviction.
	useDecayDivisor = 8

	// maxPools exceeds the connections that a replica accepts from all submitters and parties.
	maxPools           = 1 << 18
	maxAccountNameSize = 128
)

// poolLimits is in nonces.
type poolLimits struct {
	maxDepth int
	// budget is divided among the pools. Open jobs use the rest of nonceCapacity.
	budget int
}

var defaultPoolLimits = poolLimits{maxDepth: wire.MaxPoolDepth, budget: 3*wire.MaxPoolDepth + 2048}

// pool is the nonces of one coordinator connection. scheduler.mutex guards it.
type pool struct {
	id      uint64
	account *account
	nonces  *nonce.Pool
	// fairDepth is the pool's part of the budget. grantedDepth is more for a reserved pool, and at most requestedDepth.
	requestedDepth, fairDepth, grantedDepth int
	// maxFairDepth is the fairDepth that the pool would have at a larger requestedDepth.
	maxFairDepth int
	// takenCount nonces were taken in this reclaimInterval, and usedDepth is the decaying peak of that number.
	takenCount, usedDepth int
	// reservedDepth covers the largest job of requestedDepth. It counts while the pool is in reservedPools.
	reservedDepth int
	// pendingCount is the number of nonces that running refills will add.
	pendingCount int
	// hadExcess is whether the last call of evictPools found the pool above its depth.
	hadExcess bool
}

func (s *scheduler) setPool(settings *wire.PoolSettings) error {
	target := s.pools[settings.PoolId]
	if target == nil {
		// The relay has not yet learned of the eviction. A new pool with this ID would repeat its sequence numbers.
		if s.isEvicted[settings.PoolId] {
			return nil
		}
		if len(s.pools) == maxPools || len(settings.Account) > maxAccountNameSize {
			return fmt.Errorf("pool %d exceeds the limit of %d pools, or of %d bytes in an account name", settings.PoolId, maxPools, maxAccountNameSize)
		}
		owner, err := s.openAccount(settings.Account)
		if err != nil {
			return err
		}
		target = &pool{id: settings.PoolId, account: owner, nonces: s.nonces.NewPool()}
		s.pools[target.id], owner.pools = target, append(owner.pools, target)
	}
	depth := min(int(settings.Depth), s.limits.maxDepth)
	// A coordinator repeats its depth if it lacks the nonces of a job.
	if depth == target.requestedDepth {
		s.addReservation(target)
		return nil
	}
	target.requestedDepth = depth
	s.grantDepths()
	return nil
}

// addReservation displaces the oldest ones beyond maxReservedNonces. It changes no pool's fairDepth.
func (s *scheduler) addReservation(target *pool) {
	s.removeReservation(target)
	target.reservedDepth = min(max(target.requestedDepth, wire.BaseSigningItems), wire.MaxSigningItems)
	s.reservedPools = append(s.reservedPools, target)
	totalDepth := 0
	for _, reserved := range s.reservedPools {
		totalDepth += reserved.reservedDepth
	}
	for totalDepth > maxReservedNonces {
		oldest := s.reservedPools[0]
		totalDepth -= oldest.reservedDepth
		oldest.grantedDepth, s.reservedPools = oldest.fairDepth, s.reservedPools[1:]
	}
	target.grantReservedDepth()
}

func (p *pool) grantReservedDepth() {
	p.grantedDepth = max(p.fairDepth, min(p.requestedDepth, p.reservedDepth))
}

func (s *scheduler) removeReservation(target *pool) {
	s.reservedPools = slices.DeleteFunc(s.reservedPools, func(other *pool) bool { return other == target })
}

func (s *scheduler) closePool(id uint64) {
	delete(s.isEvicted, id)
	if target := s.pools[id]; target != nil {
		target.nonces.Close()
		delete(s.pools, id)
		s.removeReservation(target)
		target.account.pools = slices.DeleteFunc(target.account.pools, func(other *pool) bool { return other == target })
		s.grantDepths()
	}
}

// grantDepths divides the budget among the accounts, and each account's part
// among its pools. Only reservedPools may hold the nonces of a full job beyond that,
// since idle coordinators would otherwise take all of nonceCapacity.
//
// An idle gateway requests as many nonces as a busy one. So up to half of the budget first covers the nonces that the pools use.
func (s *scheduler) grantDepths() {
	demands := make([][]depthDemand, len(s.accounts))
	for i, owner := range s.accounts {
		for _, target := range owner.pools {
			demands[i] = append(demands[i], depthDemand{maxDepth: min(target.usedDepth, target.requestedDepth)})
		}
	}
	for i, share := range computePoolShares(demands, s.limits.budget/2) {
		for j, target := range s.accounts[i].pools {
			demands[i][j] = depthDemand{minDepth: demands[i][j].getDepth(share), maxDepth: target.requestedDepth}
		}
	}
	for i, share := range computePoolShares(demands, s.limits.budget) {
		for j, target := range s.accounts[i].pools {
			target.maxFairDepth, target.fairDepth = max(share, demands[i][j].minDepth), demands[i][j].getDepth(share)
			target.grantedDepth = target.fairDepth
		}
	}
	for _, target := range s.reservedPools {
		target.grantReservedDepth()
	}
}

// depthDemand bounds the depth of a pool, or the sum of an account's.
type depthDemand struct{ minDepth, maxDepth int }

func (d depthDemand) getDepth(share int) int { return max(d.minDepth, min(d.maxDepth, share)) }

// computePoolShares takes the demands of each account's pools, and returns the share of a pool of each account.
func computePoolShares(demands [][]depthDemand, capacity int) []int {
	accountDemands, shares := make([]depthDemand, len(demands)), make([]int, len(demands))
	for i := range demands {
		for _, demand := range demands[i] {
			accountDemands[i].minDepth += demand.minDepth
			accountDemands[i].maxDepth += demand.maxDepth
		}
	}
	accountShare := min(computeFairShare(accountDemands, capacity), capacity)
	for i := range demands {
		shares[i] = computeFairShare(demands[i], max(accountShare, accountDemands[i].minDepth))
	}
	return shares
}

// computeFairShare returns the largest share under which the sum of the depths fits capacity
// (max-min fairness), or math.MaxInt if any does. The sum of the minimums must fit.
func computeFairShare(demands []depthDemand, capacity int) int {
	exceedsCapacity := func(share int) bool {
		totalDepth := 0
		for _, demand := range demands {
			totalDepth += demand.getDepth(share)
		}
		return totalDepth > capacity
	}
	if !exceedsCapacity(math.MaxInt) {
		return math.MaxInt
	}
	return sort.Search(capacity+1, exceedsCapacity) - 1
}

// recordUse divides the budget again at once if the pool's use has outgrown its depth. That doubles its usedDepth,
// so no coordinator can cause more than a few divisions before the next decay.
func (s *scheduler) recordUse(target *pool, nonceCount int) {
	target.takenCount += nonceCount
	if target.fairDepth < target.requestedDepth && target.takenCount > 2*max(target.usedDepth, target.fairDepth) {
		target.usedDepth = target.takenCount
		s.grantDepths()
	}
}

// decayUse ends a reclaimInterval.
func (s *scheduler) decayUse() {
	for _, target := range s.pools {
		target.usedDepth, target.takenCount = max(target.takenCount, target.usedDepth*(useDecayDivisor-1)/useDecayDivisor), 0
	}
	s.grantDepths()
}

// selectRefill returns the least recently refilled of the account's pools that are below their
// depth, and the number of nonces to add. It returns nil while the account holds
// far more than it is granted, in pools whose depth was reduced.
func (s *scheduler) selectRefill(owner *account) (selected *pool, nonceCount int) {
	var selectedSize, totalSize, totalDepth int
	for _, candidate := range owner.pools {
		size := candidate.nonces.CountUnused() + candidate.pendingCount
		totalSize, totalDepth = totalSize+size, totalDepth+candidate.grantedDepth
		if size < candidate.grantedDepth && selected == nil {
			selected, selectedSize = candidate, size
		}
	}
	if selected == nil || totalSize >= totalDepth+s.limits.maxDepth {
		return nil, 0
	}
	return selected, min(max(selected.grantedDepth-selectedSize, minRefillSize), maxRefillSize, selected.grantedDepth, s.limits.maxDepth-selectedSize)
}

// evictPools closes the pools that have stayed well above their depth since the
// last call, if the pools together exceed their budget. A busy pool drains by itself.
func (s *scheduler) evictPools() {
	totalSize := 0
	for _, target := range s.pools {
		totalSize += target.nonces.CountUnused()
	}
	for _, target := range s.pools {
		size := target.nonces.CountUnused()
		hasExcess := totalSize > s.limits.budget && size > target.grantedDepth+target.grantedDepth/4+minRefillSize
		if hasExcess && target.hadExcess {
			totalSize -= size
			s.closePool(target.id)
			s.isEvicted[target.id] = true
			s.sendEvent(&wire.SignerEvent{Body: &wire.SignerEvent_EvictedPool{EvictedPool: target.id}})
		}
		target.hadExcess = hasExcess
	}
}

// takeNonces removes the nonces of a job from their pool.
func (s *scheduler) takeNonces(nonces *wire.NonceRange) (*nonce.Batch, error) {
	source := s.pools[nonces.GetPoolId()]
	if source == nil {
		return nil, fmt.Errorf("pool %d is closed", nonces.GetPoolId())
	}
	if nonces.GetCount() < 1 || nonces.GetCount() > wire.MaxSigningItems {
		return nil, fmt.Errorf("job has %d nonces, expected 1 to %d", nonces.GetCount(), wire.MaxSigningItems)
	}
	taken, err := source.nonces.TakeNonces(nonces.FirstSequence, int(nonces.Count))
	if err == nil {
		s.recordUse(source, int(nonces.Count))
	}
	return taken, err
}

// refillPool releases the mutex while it generates nonces.
func (s *scheduler) refillPool(owner *account) (err error) {
	target, nonceCount := s.selectRefill(owner)
	if target == nil {
		return nil // A running refill has just added its nonces.
	}
	// The pools take turns. Serving the smallest would starve one that saves up for a larger job than the others have.
	owner.pools = append(slices.DeleteFunc(owner.pools, func(other *pool) bool { return other == target }), target)
	var fairDepth uint32
	if target.maxFairDepth < wire.MaxSigningItems {
		fairDepth = uint32(target.maxFairDepth)
	}
	s.refillCount++
	target.pendingCount += nonceCount
	s.runUnlocked(owner, func() {
		err = target.nonces.AddNonces(nonceCount, func(firstSequence uint64, commitments []byte) {
			s.sendEvent(&wire.SignerEvent{Body: &wire.SignerEvent_Commitments{
				Commitments: &wire.NonceCommitments{PoolId: target.id, FirstSequence: firstSequence, Commitments: commitments, MaxJobItems: wire.MaxSigningItems, FairDepth: fairDepth},
			}})
		})
	})
	s.refillCount--
	target.pendingCount -= nonceCount
	return err
}
