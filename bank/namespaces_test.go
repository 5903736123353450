package bank

import (
	"context"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	soleSinceJanuary = " sole 2040-01-01T00:00:00Z"
	// moveTime follows the first two payouts of a service.
	moveTime = " 2040-03-01T00:00:03Z"
)

// FetchNamespace knows only the namespace m-*.
func (s *service) FetchNamespace(_ context.Context, prefix string) (*logclient.Namespace, error) {
	if prefix != "m-" || s.hidesNamespaces {
		return nil, logclient.ErrNotFound
	}
	return &logclient.Namespace{Prefix: prefix}, nil
}

func TestLinesOfANamespaceApplyToItsKeys(t *testing.T) {
	b := newService(t).createBank(t, ownBank, "m-*"+soleSinceJanuary+" debits "+ownAccount+"\nm-2 debits "+otherAccount)
	b.checkOutcomes([]*receipt.Receipt{
		b.signPayout("sole", setKey("m-1"), setBank("")), b.signPayout("sole with a line", setKey("m-2"), setBank("")), b.signPayout("outside", setKey("m1")),
		b.signPayout("shared account", setKey("m-2"), setDebtor(ownAccount)), b.signPayout("own account", setKey("m-2"), setDebtor(otherAccount)),
		b.signPayout("foreign account", setKey("m-1"), setDebtor(otherAccount)),
	}, accepted, accepted, "not in this bank's key list", accepted, accepted, "ends with debits")
	b.hidesNamespaces = true
	b.checkOutcome(b.signPayout("after the proof", setKey("m-3")), accepted)
	stolen := b.signAs("thief", "stolen", setKey("m-new"))
	b.voidPayouts("thief", startTime)
	b.checkOutcome(stolen, "is void")
}

func TestPrefixThatIsNoNamespacePaysNothing(t *testing.T) {
	for _, name := range []string{"m*", "m-1*"} {
		b := newService(t).createBank(t, ownBank, "key-0\n"+name)
		b.checkOutcome(b.signPayout("independent"), accepted)
		_, _, err := b.acceptFile(0, formatReceipts(b.signPayout("later"), b.signPayout("derived", setKey("m-12"))))
		assert.CheckErrorText(t, err, "must be exactly a namespace")
		b.checkPaidIDs("independent")
	}
	_, err := ParseKeyList(strings.NewReader("m-*\nm-*\nm-eu-*"))
	assert.CheckErrorText(t, err, "line 3: m-eu-* overlaps m-*")
}

func TestOneKeyOfANamespaceMovesToAnotherBank(t *testing.T) {
	const namespace, earlyEnd = "m-*" + soleSinceJanuary, " 2040-02-01T00:00:00Z"
	s := newService(t)
	old, next := s.createBank(t, ownBank, namespace), s.createBank(t, otherBank, "m-7 sole"+moveTime)
	before := []*receipt.Receipt{s.signPayout("a", setKey("m-7"), setBank("")), s.signPayout("b", setKey("m-8"), setBank(""))}
	old.checkOutcomes(before, accepted, accepted)
	for keys, expected := range map[string]string{
		namespace + "\nm-7" + soleSinceJanuary + earlyEnd: `"m-7" cannot end`, namespace + earlyEnd + "\nm-7" + soleSinceJanuary: `"m-8" cannot end`, "m-8": `"m-8" cannot end`,
	} {
		assert.CheckErrorText(t, old.setKeys(keys), expected)
	}
	moved := namespace + "\nm-7" + soleSinceJanuary + moveTime
	if ends := parseKeys(namespace).listNewEnds(parseKeys(moved)); len(ends) != 1 || ends["m-7"].IsZero() {
		t.Errorf("the new ends are %v, expected that of m-7", ends)
	}
	assert.RequireNoError(t, old.setKeys(moved))
	after := []*receipt.Receipt{s.signPayout("c", setKey("m-7"), setBank("")), s.signPayout("d", setKey("m-8"), setBank(""))}
	old.checkOutcomes(after, "sole one", accepted)
	next.checkOutcomes(append(before, after...), "sole one", "key list", accepted, "key list")
	assert.CheckErrorText(t, old.setKeys("m-* sole"+moveTime+"\nm-8"+soleSinceJanuary), `"m-7" cannot end`)

	for other, isDisjoint := range map[string]bool{
		"m-7 sole" + moveTime: true, "m-*\nm-7 sole" + moveTime: true, "n-*" + soleSinceJanuary: true,
		"m-7 sole" + earlyEnd: false, "m-9 sole" + moveTime: false, "m-* sole" + moveTime: false, "m* sole" + moveTime: false, "m-9* sole" + moveTime: false,
	} {
		if err, reverseErr := parseKeys(moved).CheckDisjoint(parseKeys(other)), parseKeys(other).CheckDisjoint(parseKeys(moved)); (err == nil) != isDisjoint || (reverseErr == nil) != isDisjoint {
			t.Errorf("%q: errors are %v and %v, expected the lists to be disjoint: %t", other, err, reverseErr, isDisjoint)
		}
	}
}

func TestRemovingTheLineOfAMovedKeyPaysNothingTwice(t *testing.T) {
	const namespace = "m-*" + soleSinceJanuary
	const untilMove, fromMove = "m-7" + soleSinceJanuary + moveTime, "m-7 sole" + moveTime
	for name, lists := range map[string]struct{ ownLine, otherList string }{
		"the key has left":   {untilMove, fromMove},
		"the key has joined": {fromMove, untilMove},
	} {
		t.Run(name, func(t *testing.T) {
			s := newService(t)
			own, other := s.createBank(t, ownBank, namespace+"\n"+lists.ownLine), s.createBank(t, otherBank, lists.otherList)
			var receipts []*receipt.Receipt
			for _, requestID := range []string{"a", "b", "c", "d"} {
				receipts = append(receipts, s.signPayout(requestID, setKey("m-7"), setBank("")))
			}
			for _, keys := range []string{namespace, namespace + "\nm-7 debits " + ownAccount} {
				assert.CheckErrorText(t, own.setKeys(keys), `key "m-7" would take the sole periods of m-*`)
			}
			earlyBank, lateBank := own, other
			if lists.ownLine == fromMove {
				earlyBank, lateBank = other, own
			}
			earlyBank.checkOutcomes(receipts, accepted, accepted, "sole one", "sole one")
			lateBank.checkOutcomes(receipts, "sole one", "sole one", accepted, accepted)
			// A line that states the namespace's periods is redundant.
			assert.RequireNoError(t, own.setKeys(namespace+"\nm-7"+soleSinceJanuary))
			assert.RequireNoError(t, own.setKeys(namespace))
		})
	}
}
