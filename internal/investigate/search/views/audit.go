package views

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
)

// This file reads the records of Linux's audit system, much as "ausearch -i" shows them.
// The kernel writes a value in hexadecimal if it has a space, a quote, a control character or a byte beyond ASCII.

// auditFields reads the sequences that begin at a field's equals sign.
var auditFields = escaping{'=', func(to, text []byte, at int) ([]byte, int) {
	digits := leadingHex(text[at+1:])
	if len(digits) == 0 {
		return to, 0
	}
	name := nameBefore(text[:at])
	if string(name) != "saddr" && !MayBeInHex(name) {
		return to, 0
	}
	start := len(to) + len("=")
	extended, _ := hex.AppendDecode(append(to, '='), digits) // leadingHex has checked them
	value := extended[start:]
	if string(name) == "saddr" {
		address, isKnown := describeSocketAddress(value)
		if !isKnown {
			return to, 0
		}
		return append(extended[:start], address...), 1 + len(digits)
	}
	if !slices.ContainsFunc(value, needsEncoding) { // so it is a number, such as the argument of a system call
		return to, 0
	}
	for i, c := range value {
		if c == 0 { // between the arguments of a process's title
			value[i] = ' '
		}
	}
	return extended, 1 + len(digits)
}}

func needsEncoding(c byte) bool { return c <= ' ' || c == '"' || c > '~' }

// leadingHex returns the word with which a text begins, if that is some bytes in upper-case hexadecimal.
func leadingHex(text []byte) []byte {
	end := 0
	for end < len(text) && digitValues[text[end]] < 16 && text[end] < 'a' {
		end++
	}
	if end < len(text) && isOfAName(text[end]) {
		return nil
	}
	return text[:end&^1] // a record may have been cut off within a byte
}

func isOfAName(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '-'
}

// nameBefore returns the name of the field with which a text ends. A long argument comes in parts such as a1[0].
func nameBefore(text []byte) []byte {
	if inBrackets, isPart := bytes.CutSuffix(text, []byte("]")); isPart {
		text = bytes.TrimSuffix(bytes.TrimRight(inBrackets, "0123456789"), []byte("["))
	}
	start := len(text)
	for start > 0 && isOfAName(text[start-1]) {
		start--
	}
	return text[start:]
}

// MayBeInHex reports whether a field holds text that a user can choose. The last ones are AppArmor's.
func MayBeInHex(name []byte) bool {
	switch string(name) {
	case "proctitle", "cmd", "comm", "ocomm", "exe", "cwd", "name", "path", "file", "dir", "watch", "key", "data",
		"acct", "grp", "new_group", "device", "cgroup", "vm", "sw", "root_dir", "invalid_context", "trawcon", "srawcon",
		"old-disk", "new-disk", "old-fs", "new-fs", "old-net", "new-net", "old-chardev", "new-chardev", "old-rng", "new-rng",
		"profile", "peer", "target", "srcname":
		return true
	}
	return IsArgument(name)
}

// IsArgument reports whether a name is one such as a0.
func IsArgument(name []byte) bool {
	return len(name) > 1 && name[0] == 'a' && len(bytes.TrimLeft(name[1:], "0123456789")) == 0
}

// The families of addresses, as Linux numbers them.
const (
	familyLocal = 1
	familyIPv4  = 2
	familyIPv6  = 10
)

// describeSocketAddress reads a struct sockaddr. It also gives the address and the port as one word, as people write them.
func describeSocketAddress(raw []byte) (_ string, isKnown bool) {
	if len(raw) < 3 || raw[0] != 0 && raw[1] != 0 {
		return "", false
	}
	var name string
	var address netip.Addr
	switch family := raw[0] | raw[1]; { // in the host's byte order
	case family == familyLocal:
		path, _, _ := bytes.Cut(bytes.TrimPrefix(raw[2:], []byte{0}), []byte{0})
		return fmt.Sprintf("{ saddr_fam=local path=%s }", path), true
	case family == familyIPv4 && len(raw) >= 8:
		name, address = "inet", netip.AddrFrom4([4]byte(raw[4:8]))
	case family == familyIPv6 && len(raw) >= 24:
		name, address = "inet6", netip.AddrFrom16([16]byte(raw[8:24]))
	default:
		return "", false
	}
	port := binary.BigEndian.Uint16(raw[2:4])
	return fmt.Sprintf("{ saddr_fam=%s laddr=%s lport=%d } %s", name, address, port, netip.AddrPortFrom(address.Unmap(), port)), true
}

var argumentCount = newMarker(" argc=", '=')

// commandLine is a decoder. It joins the arguments of an EXECVE record, such as: argc=2 a0="curl" a1="198.51.100.1".
func commandLine(to, text []byte) (_ []byte, isDecoded bool) {
	fields, isExecve := argumentCount.after(text)
	if !isExecve {
		return to, false
	}
	for field := range bytes.SplitSeq(fields, []byte(" ")) {
		label, written, _ := bytes.Cut(field, []byte("="))
		if !IsArgument(nameBefore(label)) {
			continue
		}
		isLaterPart := bytes.HasSuffix(label, []byte("]")) && !bytes.HasSuffix(label, []byte("[0]"))
		if isDecoded && !isLaterPart {
			to = append(to, ' ')
		}
		if quoted, isQuoted := bytes.CutPrefix(written, []byte(`"`)); isQuoted {
			argument, _, _ := bytes.Cut(quoted, []byte(`"`))
			to = append(to, argument...)
		} else {
			to, _ = hex.AppendDecode(to, leadingHex(written))
		}
		isDecoded = true
	}
	return to, isDecoded
}
