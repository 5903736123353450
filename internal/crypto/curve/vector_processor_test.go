//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// digestOperations runs every kernel of the active backend, on both halves of the
// lanes, and returns a digest of the results.
func digestOperations(t *testing.T) string {
	const count = laneCount + 1
	scalars, witnesses, encodings := make([]Scalar, count), make([]byte, count*AffineSize), make([]Affine, count)
	HashToScalars(scalars, func(buffer []byte, i int) []byte { return append(buffer, make([]byte, 40*i)...) })
	ComputeWitnesses(witnesses, func(secrets []Scalar, _ int) { copy(secrets, scalars) })
	locateEncoding := LocateInSlice(encodings)
	if _, err := ClearCofactors(count, locateEncoding, LocateInBytes(witnesses, AffineSize)); err != nil {
		t.Fatal(err)
	}
	AddMultiples(scalars, locateEncoding, locateEncoding, locateEncoding)
	batch := NewBatch()
	for i := range minBucketTermCountAVX2 {
		batch.AddTerm(scalars[i%count], &encodings[i%count])
	}
	_, sum := batch.computeSides()
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(witnesses, encodings, sum.Bytes())))
}

// GODEBUG hides a feature from the program, but the processor still executes its
// instructions. QEMU stops the program at an instruction that its model lacks.
func TestOlderProcessorsComputeTheSameResults(t *testing.T) {
	const childVariable = "CUSTODY_EMULATED"
	if os.Getenv(childVariable) != "" {
		fmt.Println(GetBackendName(), digestOperations(t))
		return
	}
	emulator, err := exec.LookPath("qemu-x86_64")
	if err != nil {
		t.Skip("qemu-x86_64 is not installed")
	}
	digest := digestOperations(t)
	for model, backendName := range map[string]string{"Haswell": "vector-avx2", "Haswell,-fma": "scalar", "Nehalem": "scalar"} {
		child := exec.Command(emulator, "-cpu", model, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = []string{childVariable + "=1"}
		output, err := child.CombinedOutput()
		if expected := backendName + " " + digest; err != nil || !slices.Contains(strings.Split(string(output), "\n"), expected) {
			t.Errorf("model %s: error %v, expected the line %q in:\n%s", model, err, expected, output)
		}
	}
}
