package frost_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

type prepareFunction = func(protocol.PartyID, ...frost.Package) ([][]frost.PreparedShare, error)

// buildPackages returns count packages with party 2 among different signers, and the same without R.
func buildPackages(count int, getItemCount func(index int) int) (complete, sums []frost.Package) {
	for i := range count {
		signers := []protocol.PartySet{defaultSigners, protocol.NewPartySet(1, 2, 3, 4), protocol.NewPartySet(2, 4, 5, 6, 7)}[i%3]
		f := newBatchFixture(signers, getItemCount(i), 1)
		built := frost.Package{Signers: signers, Points: f.createSession().GetPackage()}
		for _, item := range f.items {
			built.PublicKeys, built.Messages = append(built.PublicKeys, item.Key.PublicKey), append(built.Messages, item.Message)
		}
		complete = append(complete, built)
		built.Points = nil
		for item := range slices.Chunk(complete[i].Points, frost.PackageItemSize) {
			built.Points = append(built.Points, item[:frost.CommitmentSumsSize]...)
		}
		sums = append(sums, built)
	}
	return complete, sums
}

func TestPackagesGiveTheSameSharesTogetherAsAlone(t *testing.T) {
	complete, sums := buildPackages(20, func(index int) int { return 1 + index%5 })
	together, fromSums := assert.RequireValue(frost.PrepareShares(2, complete...)), assert.RequireValue(frost.PrepareSharesFromSums(2, sums...))
	for i := range complete {
		if alone := assert.RequireValue(frost.PrepareShares(2, complete[i]))[0]; !slices.Equal(together[i], alone) || !slices.Equal(fromSums[i], alone) {
			t.Errorf("package %d gave other factors among the others than alone", i)
		}
	}
}

func TestOneInvalidPackageFailsAll(t *testing.T) {
	for name, edit := range map[string]func(packages []frost.Package){
		"other signers":  func(p []frost.Package) { p[4].Signers = defaultSigners },
		"other message":  func(p []frost.Package) { p[4].Messages[1] = []byte("other") },
		"swapped points": func(p []frost.Package) { p[0].Points, p[1].Points = p[1].Points, p[0].Points },
		"moved boundary": func(p []frost.Package) {
			p[0].Points, p[1].Points = slices.Concat(p[0].Points, p[1].Points[:frost.PackageItemSize]), p[1].Points[frost.PackageItemSize:]
		},
	} {
		packages, _ := buildPackages(6, func(int) int { return 2 })
		edit(packages)
		if _, err := frost.PrepareShares(2, packages...); err == nil {
			t.Errorf("%s: got no error", name)
		}
	}
}

// BenchmarkSmallPackages times the preparation of one package among several.
func BenchmarkSmallPackages(b *testing.B) {
	measure := func(name string, prepare prepareFunction, packages []frost.Package) {
		measureStage(b, fmt.Sprintf("%s,packages=%d", name, len(packages)), len(packages), func() { assert.RequireValue(prepare(2, packages...)) })
	}
	for _, packageCount := range []int{1, 4, 16} {
		for _, itemCount := range []int{3, 60} {
			complete, _ := buildPackages(packageCount, func(int) int { return itemCount })
			measure(fmt.Sprint("payouts=", itemCount), frost.PrepareShares, complete)
		}
		_, sums := buildPackages(packageCount, func(int) int { return 1 })
		measure("log key", frost.PrepareSharesFromSums, sums)
	}
}
