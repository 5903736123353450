package governance

import (
	"strings"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestKeySetContainsExactlyItsKeys(t *testing.T) {
	set := assert.RequireValue(ParseKeySet([]string{"main", "key-{8..11}", "shop{007..012}", "merchant-*", "big-{0..99999999999}"}))
	for keyID := range strings.FieldsSeq("main key-8 key-11 shop007 shop012 merchant- merchant-x big-99999999999") {
		if !set.ContainsKey(keyID) {
			t.Errorf("the set lacks %q", keyID)
		}
	}
	for keyID := range strings.FieldsSeq("main2 Main key-7 key-12 key-08 key-+9 key- 9 shop7 shop013 merchant big-100000000000") {
		if set.ContainsKey(keyID) {
			t.Errorf("the set contains %q", keyID)
		}
	}
	if !assert.RequireValue(ParseKeySet([]string{AllKeys})).ContainsKey("any") || (KeySet{}).ContainsKey("any") {
		t.Error("expected AllKeys to contain every key, and the zero value none")
	}
	for _, text := range []string{"", "a b", "a*b", "**", "key-{9..1}", "key-{01..100}", "k?{1..2}"} {
		if _, err := ParseKeyPattern(text); err == nil {
			t.Errorf("the pattern %q is accepted", text)
		}
	}
}
