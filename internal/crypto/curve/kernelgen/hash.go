package main

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"regexp"
)

// hashSource is the compression function of SHA-512, with the variable names of FIPS 180-4.
// ROTATE(x, n) and SHIFT(x, n) move x to the right, STATE(i) is word i of the state in all
// lanes, and formatKernels replaces the other placeholders.
const hashSource = `
// selectBitsTARGET returns the bits of ifSet where mask is 1, and those of ifClear elsewhere.
func selectBitsTARGET(mask, ifSet, ifClear WORDS) WORDS {
	return ifSet.Xor(ifClear).And(mask).Xor(ifClear)
}

// compressBlocksTARGET applies the compression function of SHA-512 to one block in each lane.
func compressBlocksTARGET(l *hashLanes, blocks *laneAddresses) {
	w := (*[len(l.schedule)]WORDS)(unsafe.Pointer(&l.schedule))
	for i := range 4 {
		w[4*i], w[4*i+1], w[4*i+2], w[4*i+3] = loadTransposedTARGET(blocks[:], i)
	}
	// The words of a block are big-endian.
	evenBytes, evenPairs := BROADCAST(0x00ff00ff00ff00ff), BROADCAST(0x0000ffff0000ffff)
	for i := range 16 {
		word := w[i]
		word = selectBitsTARGET(evenBytes, SHIFT(word, 8), word.ShiftAllLeft(8))
		w[i] = selectBitsTARGET(evenPairs, ROTATE(word, 48), ROTATE(word, 16))
	}
	a, b, c, d, e, f, g, h := STATE(0), STATE(1), STATE(2), STATE(3), STATE(4), STATE(5), STATE(6), STATE(7)
	for t := range w {
		if t >= 16 {
			early, late := w[t-15], w[t-2]
			sigma0 := ROTATE(early, 1).Xor(ROTATE(early, 8)).Xor(SHIFT(early, 7))
			sigma1 := ROTATE(late, 19).Xor(ROTATE(late, 61)).Xor(SHIFT(late, 6))
			w[t] = w[t-16].Add(w[t-7]).Add(sigma0).Add(sigma1)
		}
		sum0 := ROTATE(a, 28).Xor(ROTATE(a, 34)).Xor(ROTATE(a, 39))
		sum1 := ROTATE(e, 14).Xor(ROTATE(e, 18)).Xor(ROTATE(e, 41))
		t1 := w[t].Add(BROADCAST(sha512RoundConstants[t])).Add(h).Add(selectBitsTARGET(e, f, g)).Add(sum1)
		t2 := sum0.Add(selectBitsTARGET(a.Xor(b), c, b))
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	w[0], w[1], w[2], w[3], w[4], w[5], w[6], w[7] = a, b, c, d, e, f, g, h
	for i := range l.state {
		STATE(i) = STATE(i).Add(w[i])
	}
	archsimd.ClearAVXUpperBits()
}
`

var (
	shiftPattern = regexp.MustCompile(`(ROTATE|SHIFT)\((\w+), (\d+)\)`)
	statePattern = regexp.MustCompile(`STATE\((\w)\)`)
)

// writeHash writes hashSource for the target of p, which receives its constants. The counts
// are vectors: see shiftRight, and Go 1.27 compiles RotateAllRight to three instructions.
func (p *program) writeHash() {
	source := shiftPattern.ReplaceAllStringFunc(hashSource, func(call string) string {
		match := shiftPattern.FindStringSubmatch(call)
		word, count := match[2], match[3]
		counts := p.declareConstant("count"+count, "Uint64", count)
		switch {
		case match[1] == "SHIFT":
			return fmt.Sprintf("%s.ShiftRight(%s)", word, counts)
		case p.target == avx2:
			return fmt.Sprintf("%[1]s.ShiftRight(%[2]s).Or(%[1]s.ShiftAllLeft(64-%[3]s))", word, counts, count)
		}
		return fmt.Sprintf("%s.RotateRight(%s)", word, counts)
	})
	p.source.WriteString(statePattern.ReplaceAllString(source, "(*(*WORDS)(unsafe.Pointer(&l.state[$1])))"))
}

// writeRootFractions declares the first 64 fractional bits of the roots, of the
// given degree, of the first primeCount primes. These are the constants of SHA-512.
func writeRootFractions(source *bytes.Buffer, name string, primeCount int, degree int64) {
	fmt.Fprintf(source, "\nvar %s = [%d]uint64{", name, primeCount)
	for candidate, index := int64(2), 0; index < primeCount; candidate++ {
		if !big.NewInt(candidate).ProbablyPrime(0) {
			continue
		}
		radicand, root := new(big.Int).Lsh(big.NewInt(candidate), uint(64*degree)), new(big.Int)
		for bit := radicand.BitLen(); bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(radicand) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		if index%4 == 0 {
			source.WriteString("\n")
		}
		fmt.Fprintf(source, "0x%016x, ", root.And(root, new(big.Int).SetUint64(math.MaxUint64)))
		index++
	}
	source.WriteString("\n}\n")
}
