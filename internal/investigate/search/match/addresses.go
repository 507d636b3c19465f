package match

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
)

// This file reads the addresses in a text. Where a text can be read in two ways, both count: a needless hit is seen, and a missed one is not.
// So an address is found at least wherever its text stands as a whole word.

// networks are sorted, and no two overlap. So only the last that begins at or before an address can have it.
type networks []netip.Prefix

func newNetworks(given []netip.Prefix) (n networks) {
	var sorted []netip.Prefix
	for _, network := range given {
		sorted = append(sorted, network.Masked())
	}
	slices.SortFunc(sorted, func(a, b netip.Prefix) int { return cmp.Or(a.Addr().Compare(b.Addr()), a.Bits()-b.Bits()) })
	for _, network := range sorted {
		// Two networks overlap only if one has all of the other, and that one comes first.
		if len(n) == 0 || !n[len(n)-1].Overlaps(network) {
			n = append(n, network)
		}
	}
	return n
}

// nat64 is where a translator puts the addresses of IPv4 (RFC 6052).
var nat64 = netip.MustParsePrefix("64:ff9b::/96")

// contain also takes an IPv6 address for the one of IPv4 that it stands for.
func (n networks) contain(address netip.Addr) bool {
	if n.containAsItIs(address) {
		return true
	}
	all := address.As16()
	hasIPv4 := address.Is4In6() || nat64.Contains(address)
	return hasIPv4 && n.containAsItIs(netip.AddrFrom4([4]byte(all[12:])))
}

func (n networks) containAsItIs(address netip.Addr) bool {
	next, beginsOne := slices.BinarySearchFunc(n, address, func(network netip.Prefix, address netip.Addr) int { return network.Addr().Compare(address) })
	return beginsOne || next > 0 && n[next-1].Contains(address)
}

// areIn reports whether a text has an address of one of the networks.
func (n networks) areIn(text []byte) bool {
	if n.haveFourNumbers(text) || n.haveOneNumber(text) || n.haveColons(text) || n.haveNibbles(text) {
		return true
	}
	const defangedColon = "[:]"
	return bytes.Contains(text, []byte(defangedColon)) && n.haveColons(bytes.ReplaceAll(text, []byte(defangedColon), []byte(":")))
}

func isDecimal(c byte) bool { return '0' <= c && c <= '9' }

func isHex(c byte) bool { return isDecimal(c) || 'a' <= c|0x20 && c|0x20 <= 'f' }

func isASCIILetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }

// lengthOf returns how many bytes at the start of a text are of one kind.
func lengthOf(text []byte, isOfKind func(byte) bool) (length int) {
	for length < len(text) && isOfKind(text[length]) {
		length++
	}
	return length
}

func hasPrefixInAnyCase(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && bytes.EqualFold(text[:len(prefix)], []byte(prefix))
}

// separatorAt returns the length of what may stand between two numbers of an IPv4 address, and its kind, or zeros.
// Names of hosts and of files have dashes or underscores.
func separatorAt(text []byte) (length int, kind byte) {
	switch {
	case len(text) < 2:
	case (text[0] == '.' || text[0] == '-' || text[0] == '_') && isDecimal(text[1]):
		return 1, text[0]
	case len(text) > 3 && text[1] == '.' && isDecimal(text[3]) && (text[0] == '[' && text[2] == ']' || text[0] == '(' && text[2] == ')'):
		return 3, '.'
	}
	return 0, 0
}

// octetOf allows leading zeros.
func octetOf(digits []byte) (octet byte, isOctet bool) {
	number := 0
	for _, digit := range digits[:min(len(digits), 3)] {
		number = 10*number + int(digit-'0')
	}
	return byte(number), len(digits) <= 3 && number <= 255
}

// dateWithDashes would otherwise put 2027-01-10-12-30-45 into 10.0.0.0/8.
var dateWithDashes = regexp.MustCompile(`^(19|20)\d\d[-_](0[1-9]|1[0-2])[-_](0[1-9]|[12]\d|3[01])`)

const yearLength, dateLength = len("2027"), len("2027-01-10")

// haveFourNumbers finds any four octets in a row that have the same kind of separator.
func (n networks) haveFourNumbers(text []byte) bool {
	var last [4]byte // the latest octets
	var inRow int    // of those
	var kindOfRow byte
	for at := 0; at < len(text); {
		length := lengthOf(text[at:], isDecimal)
		if length == 0 {
			at++
			continue
		}
		if length == yearLength && beginsWithDate(text[at:]) {
			at, inRow = at+dateLength, 0
			continue
		}
		octet, isOctet := octetOf(text[at : at+length])
		at += length
		last = [4]byte{last[1], last[2], last[3], octet}
		if inRow++; !isOctet {
			inRow = 0
		}
		if inRow >= len(last) && n.haveOctets(last, text[at:]) {
			return true
		}

		skipped, kind := separatorAt(text[at:])
		at += skipped
		if skipped == 0 {
			inRow = 0
		} else if kind != kindOfRow {
			inRow, kindOfRow = min(inRow, 1), kind
		}
	}
	return false
}

// beginsWithDate is false if the day may begin an address.
func beginsWithDate(text []byte) bool {
	if len(text) < dateLength || text[yearLength] != '-' && text[yearLength] != '_' {
		return false
	}
	_, kind := separatorAt(text[dateLength:])
	goesOn := kind == '.' || len(text) > dateLength && isDecimal(text[dateLength])
	return !goesOn && dateWithDashes.Match(text[:dateLength])
}

func (n networks) haveOctets(octets [4]byte, after []byte) bool {
	reversed := [4]byte{octets[3], octets[2], octets[1], octets[0]}
	return n.contain(netip.AddrFrom4(octets)) || hasPrefixInAnyCase(after, ".in-addr.arpa") && n.contain(netip.AddrFrom4(reversed))
}

// haveOneNumber finds 0xCB007142, and 3405803842 as the host of a URL, also after a user's name. Elsewhere such a number is a time or a size.
func (n networks) haveOneNumber(text []byte) bool {
	return n.haveNumberAfter(text, "0x", 16) || n.haveNumberAfter(text, "0X", 16) || n.haveNumberAfter(text, "://", 10) || n.haveNumberAfter(text, "@", 10)
}

func (n networks) haveNumberAfter(text []byte, mark string, base int) bool {
	isInWord := func(c byte) bool { return isDecimal(c) || isASCIILetter(c) }
	for {
		var isFound bool
		if _, text, isFound = bytes.Cut(text, []byte(mark)); !isFound {
			return false
		}
		digits := text[:lengthOf(text[:min(len(text), 11)], isInWord)]
		if len(digits) < 7 || !isHex(digits[0]) || base == 16 && len(digits) > 8 {
			continue
		}
		number, err := strconv.ParseUint(string(digits), base, 32)
		if err == nil && n.contain(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(number))))) {
			return true
		}
	}
}

// haveColons finds IPv6 addresses in any spelling. Labels, times and ports have colons too, so
// an address may begin wherever no hexadecimal digit comes before, and end wherever none follows.
func (n networks) haveColons(text []byte) bool {
	if bytes.Count(text, []byte(":")) < 6 && !bytes.Contains(text, []byte("::")) {
		return false
	}
	for at, c := range text {
		mayBegin := (c == ':' || isHex(c)) && (at == 0 || !isHex(text[at-1]))
		if mayBegin && n.beginText(text[at:]) {
			return true
		}
	}
	return false
}

// beginText reports whether a text begins with an IPv6 address of one of the networks.
func (n networks) beginText(text []byte) bool {
	const longest, mostColons = len("0000:0000:0000:0000:0000:ffff:203.100.113.166"), 8
	colons, gaps := 0, 0
	for at, c := range text[:min(len(text), longest)] {
		if c == ':' {
			colons++
			if at > 0 && text[at-1] == ':' {
				gaps++
			}
		} else if !isHex(c) && (c != '.' || colons == 0) {
			return false
		}
		if colons > mostColons || gaps > 1 {
			return false
		}
		mayEnd := (gaps == 1 || colons >= 6) && (at+1 == len(text) || !isHex(text[at+1]))
		if !mayEnd {
			continue
		}
		if address, err := netip.ParseAddr(string(text[:at+1])); err == nil && n.contain(address) {
			return true
		}
	}
	return false
}

// haveNibbles finds the name by which an IPv6 address is looked up in reverse: its 32 digits from the last, each with a dot.
func (n networks) haveNibbles(text []byte) bool {
	const digits, zone = 32, "ip6.arpa"
	for end := 2 * digits; end+len(zone) <= len(text); end++ {
		// A resolver may give each letter a case at random.
		if text[end+len("ip")] != '6' || !hasPrefixInAnyCase(text[end:], zone) {
			continue
		}
		var written [digits]byte
		for i := range written {
			written[i] = text[end-2-2*i]
		}
		var address [16]byte
		if _, err := hex.Decode(address[:], written[:]); err == nil && n.contain(netip.AddrFrom16(address)) {
			return true
		}
	}
	return false
}
