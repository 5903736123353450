package curve

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/purlane/custody/internal/crypto/curve/stacktest"
	"github.com/purlane/custody/internal/crypto/sha2"
)

// Two runs that differ only in their secrets must leave the same bytes in the
// workspace and on the stack. The control omits the erasure.
func TestComputeWitnessesLeavesNoSecret(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection could move the stack.
	w := acquireWorkspace()
	releaseWorkspace(w) // ComputeWitnesses acquires it next.
	for _, count := range []int{1, 2, 19, 41, maxInversionSize + 3} {
		encodings, seed := make([]byte, count*AffineSize), new([2]byte)
		deriveSecrets := func(secrets []Scalar, firstIndex int) {
			for i := range secrets {
				seed[1] = byte(firstIndex + i)
				secrets[i] = ConvertScalar(new(HashToScalar(seed[:])))
			}
		}
		for isErased, runOperation := range map[bool]func(){
			true:  func() { ComputeWitnesses(encodings, deriveSecrets) },
			false: func() { acquireWorkspace().computeWitnesses(encodings, deriveSecrets); releaseWorkspace(w) },
		} {
			// Preemption also writes to the stack, so one equal pair of stacks suffices.
			var previousWorkspace, previousStack []byte
			const runCount = 8
			equalWorkspaceCount, equalStackCount := 0, 0
			for range runCount {
				seed[0]++
				stack := stacktest.CaptureStack(runOperation)
				contents := unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Sizeof(*w))
				if bytes.Equal(contents, previousWorkspace) {
					equalWorkspaceCount++
				}
				if bytes.Equal(stack, previousStack) {
					equalStackCount++
				}
				previousWorkspace, previousStack = append(previousWorkspace[:0], contents...), append(previousStack[:0], stack...)
			}
			if (equalWorkspaceCount == runCount-1) != isErased || (equalStackCount > 0) != isErased {
				t.Errorf("%d secrets, isErased %t: %d workspaces and %d stacks equal the previous one", count, isErased, equalWorkspaceCount, equalStackCount)
			}
		}
	}
}

// measureLeakage times runOperation on a fixed and on random secrets, in random order.
// It returns the largest |t| of Welch's test over several percentile cutoffs, as in
// "Dude, is my code constant time?" by Reparaz, Balasch and Verbauwhede.
func measureLeakage(fixed Scalar, runOperation func(secrets *[laneCount]Scalar)) (largestT float64) {
	const sampleCount = 150_000
	source := rand.NewChaCha8([32]byte{})
	classes, inputs, durations := make([]uint64, sampleCount), make([][laneCount]Scalar, sampleCount), make([]float64, sampleCount)
	var wide [64]byte
	for i := range inputs {
		classes[i] = source.Uint64() % 2
		for lane := range inputs[i] {
			_, _ = source.Read(wide[:])
			inputs[i][lane] = [2]Scalar{fixed, ReduceDigest(&wide)}[classes[i]]
		}
	}
	for i := range inputs {
		start := time.Now()
		runOperation(&inputs[i])
		durations[i] = float64(time.Since(start))
	}
	sorted := slices.Sorted(slices.Values(durations))
	for _, percentile := range []int{10, 25, 50, 75, 90, 99} {
		var counts, sums, squareSums [2]float64
		for i, duration := range durations {
			if class := classes[i]; duration <= sorted[sampleCount*percentile/100] {
				counts[class], sums[class], squareSums[class] = counts[class]+1, sums[class]+duration, squareSums[class]+duration*duration
			}
		}
		means, variance := [2]float64{sums[0] / counts[0], sums[1] / counts[1]}, 0.0
		for class, mean := range means {
			variance += (squareSums[class]/counts[class] - mean*mean) / (counts[class] - 1)
		}
		if min(counts[0], counts[1]) < 2 {
			return math.Inf(1)
		}
		largestT = max(largestT, math.Abs(means[0]-means[1])/math.Sqrt(variance))
	}
	return largestT
}

func TestSecretOperationsTakeConstantTime(t *testing.T) {
	if os.Getenv("CUSTODY_TIMING") == "" {
		t.Skip("set CUSTODY_TIMING=1 to run the statistical timing test")
	}
	var encodings [laneCount * AffineSize]byte
	var encoded [laneCount][ScalarSize]byte
	for name, runOperation := range map[string]func(secrets *[laneCount]Scalar){
		"witnesses": func(secrets *[laneCount]Scalar) {
			ComputeWitnesses(encodings[:], func(destination []Scalar, _ int) { copy(destination, secrets[:]) })
		},
		"hashes": func(secrets *[laneCount]Scalar) {
			sha2.Sum512Secrets(laneCount, func(input []byte, i int) []byte {
				secrets[i].StoreBytes(&encoded[i])
				return append(input, encoded[i][:]...)
			}, func(i int, digest *[64]byte) { copy(encoded[i][:], digest[:]) })
		},
		"scalars": func(secrets *[laneCount]Scalar) {
			for i, secret := range secrets {
				secret.Add(secrets[0]).MultiplyAdd(secret, secrets[1]).StoreBytes(&encoded[i])
				_, _ = DecodeScalar(&encoded[i])
			}
		},
	} {
		t.Run(name, func(t *testing.T) { checkLeakage(t, runOperation) })
	}
}

func checkLeakage(t *testing.T, runOperation func(secrets *[laneCount]Scalar)) {
	const threshold = 4.5
	// The control does one more addition, about the time of a cache miss, if the first
	// secret has a nonzero low byte.
	leakLowByte := func(secrets *[laneCount]Scalar) {
		runOperation(secrets)
		if sum := identityPoint; byte(secrets[0].value.w0) != 0 {
			sum.addPoint(&generatorPoint)
		}
	}
	for name, fixed := range map[string]Scalar{"zero": {}, "hashed": ConvertScalar(new(HashToScalar(nil)))} {
		statistic := measureLeakage(fixed, runOperation)
		t.Logf("%s, %s secret: |t| = %.1f", DescribeBackend(), name, statistic)
		if statistic > threshold {
			t.Errorf("|t| exceeds %.1f", threshold)
		}
	}
	statistic := measureLeakage(Scalar{}, leakLowByte)
	t.Logf("control: |t| = %.1f", statistic)
	if statistic <= threshold {
		t.Error("the control's leak is not detected, so the machine is too noisy for this test")
	}
}
