package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
)

// BindToEpoch returns an identity whose handshakes succeed only with one of the same
// membership epoch, except on LaneEpochs. A new identity is in epoch 0. Dial calls
// onRefusal, if it is not nil, before it returns the error of a listener that answered.
func (i *Identity) BindToEpoch(epoch uint32, onRefusal func(ctx context.Context, address string)) *Identity {
	bound := *i
	bound.serverName, bound.onRefusal = "", onRefusal
	if epoch > 0 {
		bound.serverName = fmt.Sprintf("epoch-%d", epoch)
	}
	return &bound
}

// checkEpoch implements tls.Config.GetConfigForClient.
func (i *Identity) checkEpoch(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
	if hello.ServerName != i.serverName && !slices.Contains(hello.SupportedProtos, string(LaneEpochs)) {
		err = fmt.Errorf("server name is %.32q, expected %q: the peer is in another epoch", hello.ServerName, i.serverName)
	}
	return nil, err
}
