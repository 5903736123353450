package main

import "testing"

func TestCoreCountIsDecimal(t *testing.T) {
	var coreCount decimalFlag
	if err := coreCount.Set("010"); err != nil || coreCount != 10 {
		t.Errorf("010 gives %d and the error %v, expected 10", coreCount, err)
	}
	if coreCount.Set("0x10") == nil {
		t.Error("0x10 is accepted, expected an error")
	}
}
