package transport

import (
	"crypto/x509"
	"math/big"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

func TestEachDialStatesTheSameInstanceAndTheCurrentTime(t *testing.T) {
	instances := make(chan Instance, 1)
	endpoint := startServer(t, func(conn *Conn) { instances <- conn.GetPeerInstance() })
	identity, _ := newTestIdentity(t, "client")
	identity.startTime = identity.startTime.Add(-24 * time.Hour)
	identity.certificate = assert.RequireValue(identity.createCertificate(identity.startTime, 0))
	for _, dialer := range []*Identity{identity, identity.BindToEpoch(0, nil)} {
		assert.RequireValue(dialer.Dial(t.Context(), endpoint, LaneClient))
		instance := <-instances
		if instance.ID == "" || instance.ID != identity.instanceID || instance.StartTime != identity.startTime.UnixNano() || instance.ClockLag > time.Hour {
			t.Errorf("got %+v, expected the ID %q, the start time %d and no lag", instance, identity.instanceID, identity.startTime.UnixNano())
		}
	}
}

func TestStartTimeFollowsAStepOfTheWallClock(t *testing.T) {
	identity, _ := newTestIdentity(t, "client")
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		const age, jitter = time.Minute, time.Millisecond
		certificate := assert.RequireValue(identity.createCertificate(identity.startTime.Add(age+step+jitter), age))
		instance := readInstance(assert.RequireValue(x509.ParseCertificate(certificate.Certificate[0])))
		if expected := identity.startTime.Add(step).UnixNano(); instance.StartTime != expected {
			t.Errorf("the start time is %d after a step of %s, expected %d", instance.StartTime, step, expected)
		}
	}
}

func TestCertificateWithoutAnInstanceHasNoIDAndNoClockLag(t *testing.T) {
	identity, publicKey := newTestIdentity(t, "client")
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := assert.RequireValue(x509.CreateCertificate(nil, template, template, publicKey, identity.privateKey))
	if instance := readInstance(assert.RequireValue(x509.ParseCertificate(der))); instance != (Instance{StartTime: 1}) {
		t.Errorf("got %+v, expected only the start time 1", instance)
	}
}
