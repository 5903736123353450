package config

import (
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/purlane/custody/internal/protocol"
)

// PartyAddresses maps party names, such as "party-3", to addresses that replace
// those in the genesis file.
type PartyAddresses map[string]string

// resolveAddresses returns the addresses by party number.
func (p PartyAddresses) resolveAddresses() (map[int]string, error) {
	addresses := make(map[int]string, len(p))
	parties := protocol.AllParties.ListMembers()
	for _, name := range slices.Sorted(maps.Keys(p)) {
		index := slices.IndexFunc(parties, func(id protocol.PartyID) bool { return id.String() == name })
		if index < 0 {
			return nil, fmt.Errorf("party_addresses has the unknown field %q, expected party-1 to party-%d", name, protocol.PartyCount)
		}
		if err := validateDialAddress("party_addresses."+name, p[name]); err != nil {
			return nil, err
		}
		addresses[int(parties[index])] = p[name]
	}
	return addresses, nil
}

// validateListenAddress checks that address is host:port; the host may be empty.
func validateListenAddress(field, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil || !protocol.IsPrintableToken(address) {
		return fmt.Errorf("%s is %q, expected host:port", field, address)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%s has port %q, expected 1 to 65535", field, port)
	}
	return nil
}

func validateOptionalListenAddress(field, address string) error {
	if address == "" {
		return nil
	}
	return validateListenAddress(field, address)
}

// validateDialAddress checks that address is host:port with a specific host.
func validateDialAddress(field, address string) error {
	if err := validateListenAddress(field, address); err != nil {
		return err
	}
	if GetLocalAddress(address) != address {
		return fmt.Errorf("%s is %q, expected a host name or a specific IP address", field, address)
	}
	return nil
}

// GetLocalAddress returns the address at which a process on the same machine
// reaches the valid listenAddress.
func GetLocalAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return listenAddress
}

func validatePublicURL(publicURL string) error {
	parsed, err := url.Parse(publicURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || parsed.User != nil ||
		strings.ContainsAny(publicURL, "?#") || strings.HasSuffix(publicURL, "/") || !protocol.IsPrintableToken(publicURL) {
		return fmt.Errorf("public_url is %q, expected an http or https URL without credentials, query or final slash", publicURL)
	}
	return nil
}
