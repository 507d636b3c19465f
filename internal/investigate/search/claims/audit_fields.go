//go:build !windows

package claims

import (
	"encoding/hex"
	"iter"
	"strconv"
	"strings"
	"syscall"

	"github.com/elastic/go-libaudit/v2/auparse"
	"golang.org/x/sys/unix"

	"github.com/shardwitness/shardwitness/internal/investigate/search/views"
)

// This file finds an audit record's fields in one pass, and decodes their values by go-libaudit's tables.
// That library's own reader drops words, lets one field overwrite another, and takes a time that grows with the square of a line.

// A writtenField is a name=value in a text.
type writtenField struct {
	name, value string // without its quotes
	isQuoted    bool
	start, end  int
}

// The names that auditd adds in its usual format follow a group separator, which rsyslog writes in octal.
const groupSeparator, groupSeparatorInSyslog = "\x1d", "#035"

var separatorsAsSpaces = strings.NewReplacer(groupSeparator, " ", groupSeparatorInSyslog, " ")

// separatorAt returns the length of what parts two fields, if a text begins with that.
func separatorAt(text string) int {
	for _, separator := range [...]string{" ", "\n", "\r", groupSeparator, groupSeparatorInSyslog} {
		if strings.HasPrefix(text, separator) {
			return len(separator)
		}
	}
	return 0
}

// endOfWord returns the place of the first separator from some place on, or the text's length.
func endOfWord(text string, from int) int {
	for from < len(text) && separatorAt(text[from:]) == 0 {
		from++
	}
	return from
}

const ofAName = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-[]"

// fieldsIn passes over the words that are no fields.
func fieldsIn(text string) iter.Seq[writtenField] {
	return func(yield func(writtenField) bool) {
		for at := 0; at < len(text); at += separatorAt(text[at:]) {
			f, isField := fieldAt(text, at)
			if !isField {
				at = endOfWord(text, at)
				continue
			}
			if !yield(f) {
				return
			}
			at = f.end
		}
	}
}

func fieldAt(text string, at int) (f writtenField, isField bool) {
	if text[at] == '(' { // as in "(hostname=?, addr=?)"
		at++
	}
	afterName := strings.TrimLeft(text[at:], ofAName)
	f.name, f.start = text[at:len(text)-len(afterName)], at
	written, hasValue := strings.CutPrefix(afterName, "=")
	if f.name == "" || !hasValue {
		return f, false
	}

	begin := len(text) - len(written)
	switch {
	case strings.HasPrefix(written, `"`):
		var rest string
		f.value, rest, _ = strings.Cut(written[1:], `"`)
		f.isQuoted, f.end = true, len(text)-len(rest)
	case strings.HasPrefix(written, "{ "): // as auditd describes an address
		_, rest, _ := strings.Cut(written, " }")
		f.end = len(text) - len(rest)
		f.value = text[begin:f.end]
	default:
		f.end = endOfWord(text, begin)
		f.value = text[begin:f.end]
	}
	return f, true
}

// decode returns a value as it was written, unless it is sure of its meaning.
func (p *auditPart) decode(f writtenField) string {
	if f.isQuoted {
		return f.value
	}
	number, notANumber := strconv.Atoi(f.value)
	var meaning string
	switch f.name {
	case "auid", "old-auid", "ses", "old-ses":
		if f.value == "4294967295" || f.value == "-1" {
			meaning = "unset"
		}
	case "arch":
		code, _ := strconv.ParseUint(f.value, 16, 32) // zero is the code of none
		meaning = auparse.AuditArchNames[auparse.AuditArch(code)]
		p.arch = meaning
	case "syscall":
		if notANumber == nil {
			meaning = auparse.AuditSyscalls[p.arch][number]
		}
	case "exit":
		if notANumber == nil && number < 0 {
			meaning = auparse.AuditErrnoToName[-number]
		}
	case "sig":
		if notANumber == nil && p.recordType == "SECCOMP" {
			meaning = unix.SignalName(syscall.Signal(number))
		}
	default:
		meaning = p.textInHex(f)
	}
	if meaning == "" {
		return f.value
	}
	return meaning
}

// betweenArguments has what parts the arguments of a process's title, and the keys of a rule.
var betweenArguments = strings.NewReplacer("\x00", " ", "\x01", " ")

// textInHex returns nothing unless a field has text in hexadecimal. The a0 of any other record than EXECVE is a number.
func (p *auditPart) textInHex(f writtenField) string {
	name, _, _ := strings.Cut(f.name, "[") // a long argument comes in parts such as a1[0]
	if !views.MayBeInHex([]byte(name)) || views.IsArgument([]byte(name)) && p.recordType != "EXECVE" {
		return ""
	}
	decoded, err := hex.DecodeString(f.value)
	if err != nil || f.value != strings.ToUpper(f.value) {
		return ""
	}
	if name == "proctitle" || name == "key" {
		return betweenArguments.Replace(string(decoded))
	}
	return string(decoded)
}

// socketAddress returns the parts of a struct sockaddr, or nil.
func (p *auditPart) socketAddress(f writtenField) map[string]string {
	const longest = 2 * 128 // digits, as in struct sockaddr_storage
	isHex := strings.Trim(f.value, "0123456789ABCDEF") == ""
	if p.recordType != "SOCKADDR" || f.name != "saddr" || len(f.value) > longest || !isHex {
		return nil
	}
	record, err := auparse.Parse(auparse.AUDIT_SOCKADDR, "audit(0.000:0): saddr="+f.value)
	if err != nil {
		return nil
	}
	parts, err := record.Data()
	lacksItsPath := parts["family"] == "unix" && parts["path"] == "" // an abstract socket's name begins with a zero
	if err != nil || len(parts) == 0 || lacksItsPath {
		return nil
	}
	return parts
}

// partsOfContext takes an SELinux context apart, as in user:role:domain:level:category.
func partsOfContext(name, value string) (parts []field) {
	if name != "subj" && name != "obj" {
		return nil
	}
	suffixes := []string{"_user", "_role", "_domain", "_level", "_category"}
	for i, part := range strings.SplitN(value, ":", len(suffixes)) {
		parts = append(parts, field{name + suffixes[i], part})
	}
	return parts
}
