package protocol

import "time"

// MaxClockSkew is how far a block's time may be from a voter's clock.
const MaxClockSkew = 5 * time.Second
