package admission

// maxDebtRatio lets refusals take three quarters of the free window. That is enough for a window
// update, which callers send at half of their window or earlier, and leaves credit for receipts.
const maxDebtRatio = 3

// sendWindow is the caller's flow-control window for the connection. The server assumes that all of it is
// its own, so the bodies of refusals borrow credit, which is deducted from the next increments.
type sendWindow struct {
	// credit is the number of bytes that the caller accepts. The server's count exceeds it by debt.
	credit, debt int64
}

func (w *sendWindow) canBorrow(byteCount int) bool {
	return w.debt+int64(byteCount) <= maxDebtRatio*(w.credit-int64(byteCount))
}

func (w *sendWindow) borrowCredit(byteCount int) {
	w.credit -= int64(byteCount)
	w.debt += int64(byteCount)
}

// takeCredit returns how many of the server's byteCount bytes may be sent now.
func (w *sendWindow) takeCredit(byteCount int) int {
	taken := min(int64(byteCount), w.credit)
	w.credit -= taken
	return int(taken)
}

// addCredit returns the server's part of increment.
func (w *sendWindow) addCredit(increment uint32) uint32 {
	repaid := min(int64(increment), w.debt)
	w.credit += int64(increment)
	w.debt -= repaid
	return increment - uint32(repaid)
}
