package input

import (
	"net"
	"net/netip"
	"strings"
)

// A listener is opened and named as it was typed. So it has the same name in every run, wherever that leads.

// Loopback puts an address that is only a port, with or without a colon, on loopback.
func Loopback(address string) string {
	if port := strings.TrimPrefix(address, ":"); port != "" && !strings.Contains(port, ":") {
		return "127.0.0.1:" + port
	}
	return address
}

// networkFor keeps an IPv4 address to IPv4. Package net would open 0.0.0.0 to IPv6 too, past a firewall's rules for IPv4.
func networkFor(network, address string) string {
	host, _, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is4() {
		return network + "4"
	}
	return network
}

// withChosenPort replaces a port of 0 by the one that the kernel chose.
func withChosenPort(address string, bound net.Addr) string {
	host, port, _ := net.SplitHostPort(address)
	if port != "0" && port != "" {
		return address
	}
	_, port, _ = net.SplitHostPort(bound.String())
	return net.JoinHostPort(host, port)
}

// resolvedName gives two inputs the same name if they cannot both listen. Any other input keeps its own.
func resolvedName(name string) string {
	kind, address, isListener := strings.Cut(name, "://")
	if !isListener || strings.Contains(address, "/") {
		return name
	}
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return name
	}
	if at.IP.IsUnspecified() {
		at.IP = net.IPv6unspecified
	}
	return kind + "://" + at.String()
}
