package locked

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestSecretsAreLockedAndNotDumped(t *testing.T) {
	if err := DisableCoreDumps(); err != nil {
		t.Fatal(err)
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_CORE, &limit); err != nil || limit.Max != 0 {
		t.Errorf("RLIMIT_CORE is %+v with error %v, expected 0", limit, err)
	}
	if dumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0); err != nil || dumpable != 0 {
		t.Errorf("dumpable flag is %d with error %v, expected 0", dumpable, err)
	}

	secrets, err := Allocate[[32]byte](2048)
	if err != nil {
		t.Fatal(err)
	}
	defer secrets.Release()
	flags, err := readMappingFlags(uint64(uintptr(unsafe.Pointer(&secrets.Values[0]))))
	if err != nil || !slices.Contains(flags, "lo") || !slices.Contains(flags, "dd") {
		t.Errorf("mapping has flags %v with error %v, expected lo (locked) and dd (do not dump)", flags, err)
	}
}

func readMappingFlags(address uint64) ([]string, error) {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		return nil, err
	}
	pattern := regexp.MustCompile(`(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:([^\n]*)`)
	for _, match := range pattern.FindAllStringSubmatch(string(mappings), -1) {
		begin, _ := strconv.ParseUint(match[1], 16, 64)
		end, _ := strconv.ParseUint(match[2], 16, 64)
		if begin <= address && address < end {
			return strings.Fields(match[3]), nil
		}
	}
	return nil, fmt.Errorf("no mapping contains address %#x", address)
}
