package ordering

import (
	"errors"

	"github.com/purlane/custody/internal/protocol"
)

// recoverForgedHistory turns into an error the panic of a core whose stored blocks
// conflict with certified ones, so that the replica records that cause durably.
// Every other panic continues.
func recoverForgedHistory(result *error) {
	recovered := recover()
	if recovered == nil {
		return
	}
	err, _ := recovered.(error)
	if !errors.Is(err, protocol.ErrForgedHistory) {
		panic(recovered)
	}
	*result = err
}
