package protocol

import "errors"

// ErrForgedHistory reports stored blocks that are not ancestors of the finalized ones.
var ErrForgedHistory = errors.New("the store has a forged history")
