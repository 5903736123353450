package derive

import (
	"encoding/binary"
	"sync"
)

// cacheSlotCount makes a Cache 8 MiB.
const cacheSlotCount = 1 << 17

// Cache holds the public keys of recent tweaks. A tweak is a collision-resistant hash of the root and
// the key ID, so it identifies its key. The zero value is empty, and it is safe for concurrent use.
type Cache struct {
	mutex sync.Mutex
	// slots is direct-mapped by tweak, and nil before the first call.
	slots *[cacheSlotCount]cacheSlot
}

type cacheSlot struct{ tweak, publicKey [32]byte }

func (c *Cache) getSlot(tweak *[32]byte) *cacheSlot {
	return &c.slots[binary.LittleEndian.Uint32(tweak[:])%cacheSlotCount]
}

// ComputeKeys is the function of that name, without the curve arithmetic for recent keys.
func (c *Cache) ComputeKeys(keys []Key) {
	if len(keys) == 0 {
		return
	}
	computeTweaks(keys)
	tweaks := make([][32]byte, len(keys))
	for i := range keys {
		keys[i].Tweak.StoreBytes(&tweaks[i])
	}
	missing, missingTweaks := make([]*Key, 0, len(keys)), tweaks[:0]
	c.mutex.Lock()
	if c.slots == nil {
		c.slots = new([cacheSlotCount]cacheSlot)
	}
	for i := range keys {
		if slot := c.getSlot(&tweaks[i]); slot.tweak == tweaks[i] {
			keys[i].PublicKey = slot.publicKey
		} else {
			missing, missingTweaks = append(missing, &keys[i]), append(missingTweaks, tweaks[i])
		}
	}
	c.mutex.Unlock()
	if len(missing) == 0 {
		return
	}
	computePublicKeys(missing)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, key := range missing {
		*c.getSlot(&missingTweaks[i]) = cacheSlot{missingTweaks[i], key.PublicKey}
	}
}
