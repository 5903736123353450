// Command kernelgen writes the compression functions of package sha2 from one template.
package main

import (
	"bytes"
	_ "embed"
	"fmt"
	"go/format"
	"log"
	"math"
	"math/big"
	"os"
	"strings"
	"text/template"
)

const outputPath = "kernels.go"

//go:embed kernels.tmpl
var templateText string

// algorithm has the rotation and shift counts of FIPS 180-4.
type algorithm struct {
	WordBits, RoundCount       int
	Sum0, Sum1, Sigma0, Sigma1 [3]int
}

var (
	sha256 = algorithm{32, 64, [3]int{2, 13, 22}, [3]int{6, 11, 25}, [3]int{7, 18, 3}, [3]int{17, 19, 10}}
	sha512 = algorithm{64, 80, [3]int{28, 34, 39}, [3]int{14, 18, 41}, [3]int{1, 8, 7}, [3]int{19, 61, 6}}
)

// kernel is an algorithm on an instruction set. Its methods return Go source for the template.
type kernel struct {
	Name string
	algorithm
	LaneCount int
}

func (k kernel) VectorSize() int { return k.LaneCount * k.WordBits / 8 }

func (k kernel) Shape() string { return fmt.Sprintf("%dx%d", k.WordBits, k.LaneCount) }

func (k kernel) IsAVX512() bool { return k.VectorSize() == 64 }

func (k kernel) Truncate(constant string) string {
	if k.WordBits == 64 {
		return constant
	}
	return fmt.Sprintf("uint32(%s >> 32)", constant)
}

func (k kernel) Load(constant string) string { return fmt.Sprintf("load%s(&k.%s)", k.Name, constant) }

func (k kernel) LoadUnsigned(constant string) string {
	return fmt.Sprintf("%s.AsUint%s()", k.Load(constant), k.Shape())
}

func (k kernel) Shift(word string, count int) string {
	return fmt.Sprintf("%[1]s.AsUint%[2]s().ShiftRight(%[3]s).AsInt%[2]s()", word, k.Shape(), k.LoadUnsigned(fmt.Sprintf("counts[%d]", count)))
}

func (k kernel) Rotate(word string, count int) string {
	if k.IsAVX512() {
		return fmt.Sprintf("%s.RotateRight(%s)", word, k.Load(fmt.Sprintf("counts[%d]", count)))
	}
	return fmt.Sprintf("%s.Or(%s.ShiftAllLeft(%d))", k.Shift(word, count), word, k.WordBits-count)
}

// Mix is the XOR of three rotations, or of two and a shift.
func (k kernel) Mix(word string, counts [3]int, endsWithShift bool) string {
	last := k.Rotate(word, counts[2])
	if endsWithShift {
		last = k.Shift(word, counts[2])
	}
	return fmt.Sprintf("%s.Xor(%s).Xor(%s)", k.Rotate(word, counts[0]), k.Rotate(word, counts[1]), last)
}

// ListRoundNames returns the variables that are a to h in each of eight rounds.
func (kernel) ListRoundNames() (names [][]string) {
	for round := range 8 {
		names = append(names, strings.Split("abcdefghabcdefgh"[8-round:][:8], ""))
	}
	return names
}

// ListZips returns the statements that transpose rowCount results of loadRow into w, from firstIndex
// on. Each round of zips rotates the bits of a word's index by one. The later words of w hold the intermediate rows.
func (k kernel) ListZips(rowCount int, firstIndex string) (statements []string) {
	formatSource := func(row int) string { return fmt.Sprintf("loadRow(%d)", row) }
	for width, offset := 2, 16; width <= rowCount; width, offset = 2*width, offset+rowCount {
		formatDestination := func(row int) string {
			if width == rowCount {
				return fmt.Sprintf("w[%s+%d]", firstIndex, row)
			}
			return fmt.Sprintf("w[%d]", offset+row)
		}
		for row := range rowCount / 2 {
			statements = append(statements, fmt.Sprintf("%s, %s = zip%s(k, %s, %s)",
				formatDestination(2*row), formatDestination(2*row+1), k.Name, formatSource(row), formatSource(row+rowCount/2)))
		}
		sourceOffset := offset
		formatSource = func(row int) string { return fmt.Sprintf("w[%d]", sourceOffset+row) }
	}
	return statements
}

// formatRootFractions lists the first 64 fractional bits of the roots, of the given
// degree, of the first primeCount primes.
func formatRootFractions(primeCount int, degree int64) string {
	var source strings.Builder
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
		fmt.Fprintf(&source, "0x%016x, ", root.And(root, new(big.Int).SetUint64(math.MaxUint64)))
		index++
	}
	return source.String() + "\n"
}

func generateSource() ([]byte, error) {
	var source bytes.Buffer
	parsed := template.Must(template.New("").Funcs(template.FuncMap{"formatRootFractions": formatRootFractions}).Parse(templateText))
	if err := parsed.Execute(&source, []kernel{{"256AVX512", sha256, 16}, {"512AVX512", sha512, 8}, {"512AVX2", sha512, 4}}); err != nil {
		return nil, err
	}
	return format.Source(source.Bytes())
}

func main() {
	source, err := generateSource()
	if err == nil {
		err = os.WriteFile(outputPath, source, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}
