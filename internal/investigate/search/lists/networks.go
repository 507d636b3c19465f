package lists

import (
	"errors"
	"net/netip"
	"strings"
)

// Network reads an address or a network as a report or a log may have it: defanged, in brackets, or with a port.
func Network(text string) (netip.Prefix, error) {
	text = strings.TrimSpace(refanged(plainly(text)))
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		text = withPort.Addr().String()
	}
	text = strings.Trim(text, "[]")
	network, err := netip.ParsePrefix(text)
	if address, notAnAddress := netip.ParseAddr(text); notAnAddress == nil {
		network, err = address.Prefix(address.BitLen())
	}
	if err != nil {
		return netip.Prefix{}, errors.New("write an address or a network, as in 203.0.113.66, 203.0.113.0/24 or 2001:db8::/32")
	}
	const mappedBits = 96
	if network.Addr().Is4In6() && network.Bits() >= mappedBits {
		network = netip.PrefixFrom(network.Addr().Unmap(), network.Bits()-mappedBits)
	}
	return network.Masked(), nil
}
