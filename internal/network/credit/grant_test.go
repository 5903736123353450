package credit

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
)

func TestTwoPartiesCanNeitherThrottleNorFlood(t *testing.T) {
	throttling := DecodeGrant(&wire.Grant{EnvelopeGapUs: math.MaxUint32, Saturated: true})
	flooding := DecodeGrant(&wire.Grant{CreditCount: math.MaxUint32, BurstCreditCount: math.MaxUint32})
	for _, honest := range []Grant{{5000, 20 * time.Millisecond, false, 8000}, {5000, 20 * time.Millisecond, true, 8000}} {
		for honestCount := 3; honestCount <= 5; honestCount++ {
			for _, faulty := range [][]Grant{{throttling, throttling}, {throttling, flooding}, {flooding, flooding}} {
				if merged := MergeGrants(slices.Concat(faulty, slices.Repeat([]Grant{honest}, honestCount))); merged != honest {
					t.Errorf("%+v beside %d honest grants gave %+v, expected %+v", faulty, honestCount, merged, honest)
				}
			}
		}
	}
}

func TestGrantAndDemandSurviveTheirEncoding(t *testing.T) {
	grant, demand := Grant{1234, 56 * time.Millisecond, true, 8000}, Demand{789, 30 * time.Millisecond, 5 * time.Millisecond, true}
	if decoded := DecodeGrant(grant.Encode()); decoded != grant {
		t.Errorf("got %+v, expected %+v", decoded, grant)
	}
	if decoded := DecodeDemand(demand.Encode()); decoded != demand {
		t.Errorf("got %+v, expected %+v", decoded, demand)
	}
	if decoded := DecodeGrant(nil); decoded != DefaultGrant {
		t.Errorf("an absent grant gave %+v, expected %+v", decoded, DefaultGrant)
	}
	if decoded := DecodeDemand(&wire.Demand{RoundTripUs: math.MaxUint32}); decoded.RoundTrip != maxRoundTrip {
		t.Errorf("got a round trip of %v, expected %v", decoded.RoundTrip, maxRoundTrip)
	}
}
