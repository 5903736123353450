package devnet

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"github.com/purlane/custody/internal/protocol"
)

// PortCount is the size of a network's port range.
const PortCount = 100

// Offsets from the base port. Party i owns the ten ports from offset 10*i.
const (
	gatewayOffset      = 0
	gatewayAdminOffset = 1
	portsPerParty      = 10
	// proxiedOffset+i is where replica i listens while a proxy has its address.
	proxiedOffset = 80
	// reservationOffset is held by ReservePorts, and used by nothing else.
	reservationOffset = PortCount - 1
)

// Offsets among a party's ports.
const (
	replicaOffset = iota
	publicOffset
	replicaAdminOffset
	firstSignerAdminOffset
)

// MaxSignerCount is the number of admin ports that remain for a party's signers.
const MaxSignerCount = portsPerParty - firstSignerAdminOffset

// ReservePorts chooses base ports in this range, which lies below the ephemeral
// ports of Linux and macOS, also where they are extended down to 16384, so that
// no outgoing connection can take one.
const (
	firstReservablePort = 10000
	lastReservablePort  = 16300
)

const localHost = "127.0.0.1"

// portRange is a base port.
type portRange int

func (r portRange) getAddress(offset int) string {
	return net.JoinHostPort(localHost, strconv.Itoa(int(r)+offset))
}

func (r portRange) getPartyAddress(id protocol.PartyID, offset int) string {
	return r.getLinkAddress(localHost, id, offset)
}

func (r portRange) getLinkAddress(host string, id protocol.PartyID, offset int) string {
	return net.JoinHostPort(host, strconv.Itoa(int(r)+portsPerParty*int(id)+offset))
}

// checkFree returns an error that names the first port in use.
func (r portRange) checkFree(signerCount int, isProxied bool) error {
	offsets := []int{gatewayOffset, gatewayAdminOffset}
	for _, id := range protocol.AllParties.ListMembers() {
		for offset := range firstSignerAdminOffset + signerCount {
			offsets = append(offsets, portsPerParty*int(id)+offset)
		}
		if isProxied {
			offsets = append(offsets, proxiedOffset+int(id))
		}
	}
	for _, offset := range offsets {
		if err := CheckPortFree(int(r) + offset); err != nil {
			return fmt.Errorf("ports %d to %d are not free; stop the process that uses them or choose another --base-port: %w", r, r+PortCount-1, err)
		}
	}
	return nil
}

// CheckPortFree returns an error if a socket listens on port of 127.0.0.1. It binds without
// listening: a concurrent fork holds a copy of the socket until its exec, and a copy that
// listened would make the port's next user fail.
func CheckPortFree(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return fmt.Errorf("create a socket: %w", err)
	}
	defer syscall.Close(socket)
	syscall.CloseOnExec(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return fmt.Errorf("set SO_REUSEADDR: %w", err)
	}
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: netip.MustParseAddr(localHost).As4(), Port: port}); err != nil {
		return fmt.Errorf("%s:%d: bind: %w", localHost, port, err)
	}
	return nil
}

// ReservePorts returns the base of a free port range. Until reservation is
// closed, no other call in any process returns the same range: the reservation
// is a listener on the range's last port.
func ReservePorts() (basePort int, reservation io.Closer, err error) {
	for _, index := range rand.Perm((lastReservablePort - firstReservablePort) / PortCount) {
		basePort = firstReservablePort + index*PortCount
		reservation, err = ReserveRange(basePort)
		if err == nil {
			return basePort, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("no range of %d ports is free between %d and %d: %w", PortCount, firstReservablePort, lastReservablePort, err)
}

// ReserveRange is ReservePorts for the range from basePort.
func ReserveRange(basePort int) (io.Closer, error) {
	ports := portRange(basePort)
	reservation, err := net.Listen("tcp", ports.getAddress(reservationOffset))
	if err != nil {
		return nil, err
	}
	if err := ports.checkFree(MaxSignerCount, true); err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	return reservation, nil
}
