package match

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"slices"
	"strconv"
)

// This file reads the addresses in a text. Where a text can be read in two ways, both count: a needless hit is seen, and a missed one is not.

type networks []netip.Prefix

func (n networks) contain(address netip.Addr) bool {
	return slices.ContainsFunc(n, func(network netip.Prefix) bool { return network.Contains(address) || network.Contains(address.Unmap()) })
}

// areIn reports whether a text has an address of one of the networks.
func (n networks) areIn(text []byte) bool {
	return n.haveFourNumbers(text) || n.haveOneNumber(text) || n.haveColons(text) || n.haveNibbles(text)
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

// separators may stand between the numbers of an IPv4 address. Hosts' names and files' names have the last two.
var separators = []string{".", "[.]", "-", "_"}

func beginsSeparator(c byte) bool { return c == '.' || c == '[' || c == '-' || c == '_' }

// noOctet stands for a number that is over 255, or has more than three digits.
const noOctet = -1

// A row is decimal numbers with the same separator between them.
type row struct {
	first, last [4]int // the first and the last four numbers
	count       int
	separator   string
	lastBegins  int // in the text
	ends        int
}

func readRow(text []byte, at int) (r row) {
	for {
		r.lastBegins = at
		r.ends = at + lengthOf(text[at:], isDecimal)
		r.add(text[at:r.ends])
		rest := text[r.ends:]
		goesOn := func(separator string) bool {
			return len(rest) > len(separator) && string(rest[:len(separator)]) == separator && isDecimal(rest[len(separator)])
		}
		if r.count == 1 {
			if place := slices.IndexFunc(separators, goesOn); place >= 0 {
				r.separator = separators[place]
			}
		}
		if r.separator == "" || !goesOn(r.separator) {
			return r
		}
		at = r.ends + len(r.separator)
	}
}

func (r *row) add(digits []byte) {
	number := 0
	for _, digit := range digits[:min(len(digits), 3)] {
		number = 10*number + int(digit-'0')
	}
	if len(digits) > 3 || number > 255 {
		number = noOctet
	}
	if r.count < len(r.first) {
		r.first[r.count] = number
	}
	r.last = [4]int{r.last[1], r.last[2], r.last[3], number}
	r.count++
}

func (n networks) containOctets(octets [4]int) bool {
	address := [4]byte{byte(octets[0]), byte(octets[1]), byte(octets[2]), byte(octets[3])}
	return !slices.Contains(octets[:], noOctet) && n.contain(netip.AddrFrom4(address))
}

// haveFourNumbers finds 203.0.113.66, also with leading zeros and with other separators.
func (n networks) haveFourNumbers(text []byte) bool {
	for at := 0; at < len(text); {
		if !isDecimal(text[at]) {
			at++
			continue
		}
		if ends := at + lengthOf(text[at:], isDecimal); ends == len(text) || !beginsSeparator(text[ends]) {
			at = ends // most numbers stand alone
			continue
		}
		r := readRow(text, at)
		if r.count >= 4 && n.haveRow(&r, text[:at], text[r.ends:]) {
			return true
		}
		at = r.ends
		if r.count > 1 {
			at = r.lastBegins // that number may begin a row with another separator
		}
	}
	return false
}

// haveRow is for a row of at least four numbers.
func (n networks) haveRow(r *row, before, after []byte) bool {
	if hasPrefixInAnyCase(after, ".in-addr.arpa") {
		return n.containOctets([4]int{r.last[3], r.last[2], r.last[1], r.last[0]})
	}
	if n.containOctets(r.first) { // tcpdump and the BSDs add the port as a fifth number
		return true
	}
	// The address comes last in ec2-203-0-113-66, in an SNMP identifier, and behind a number that is no octet. A date with dashes has none.
	endsAWord := len(before) > 0 && isASCIILetter(before[len(before)-1])
	hasOtherStart := r.separator == "." && (r.count > 5 || slices.Contains(r.first[:], noOctet))
	return (endsAWord || hasOtherStart) && n.containOctets(r.last)
}

// haveOneNumber finds 0xCB007142, and 3405803842 as the host of a URL. Elsewhere such a number is a time or a size.
func (n networks) haveOneNumber(text []byte) bool {
	return n.haveNumberAfter(text, "0x", 16) || n.haveNumberAfter(text, "0X", 16) || n.haveNumberAfter(text, "://", 10)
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

// longestColons is an IPv6 address with a label, a port and some punctuation.
const longestColons = 80

func hasColonsOfAnAddress(text []byte) bool {
	return bytes.Count(text, []byte(":")) >= 6 || bytes.Contains(text, []byte("::"))
}

// haveColons finds IPv6 addresses in any spelling.
func (n networks) haveColons(text []byte) bool {
	isPart := func(c byte) bool { return isHex(c) || c == ':' || c == '.' }
	if !hasColonsOfAnAddress(text) {
		return false
	}
	for {
		colon := bytes.IndexByte(text, ':')
		if colon < 0 {
			return false
		}
		begins, ends := colon, colon+lengthOf(text[colon:], isPart)
		for begins > 0 && isHex(text[begins-1]) {
			begins--
		}
		word := text[begins:ends]
		if len(word) >= len("::") && len(word) <= longestColons && hasColonsOfAnAddress(word) && n.haveWord(word) {
			return true
		}
		text = text[ends:]
	}
}

// haveWord reads a word with and without what may be the end of a label, as in src:2001:db8::1, and with and without a port.
func (n networks) haveWord(word []byte) bool {
	_, withoutLabel, _ := bytes.Cut(word, []byte(":"))
	for _, whole := range [][]byte{word, withoutLabel} {
		withoutPunctuation := bytes.TrimRight(whole, ":.")
		withoutPort := withoutPunctuation[:max(bytes.LastIndexAny(withoutPunctuation, ":."), 0)]
		for _, reading := range [][]byte{bytes.TrimRight(whole, "."), withoutPunctuation, withoutPort} {
			address, err := netip.ParseAddr(string(reading))
			if err == nil && n.contain(address) {
				return true
			}
		}
	}
	return false
}

// haveNibbles finds the name by which an IPv6 address is looked up in reverse: its 32 digits from the last, each with a dot.
func (n networks) haveNibbles(text []byte) bool {
	const digits = 32
	for _, zone := range []string{"ip6.arpa", "IP6.ARPA"} {
		for name := range bytes.SplitAfterSeq(text, []byte(zone)) {
			name, isInZone := bytes.CutSuffix(name, []byte(zone))
			if !isInZone || len(name) < 2*digits {
				continue
			}
			var written [digits]byte
			for i := range written {
				written[i] = name[len(name)-2-2*i]
			}
			var address [16]byte
			if _, err := hex.Decode(address[:], written[:]); err == nil && n.contain(netip.AddrFrom16(address)) {
				return true
			}
		}
	}
	return false
}
