//go:build !windows

package claims

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// auditHeader has a record's node, type, seconds, fraction and serial number.
var auditHeader = regexp.MustCompile(`^(?:node=(\S+) )?type=([\w\[\]]+) msg=audit\((\d{1,12})\.(\d{1,9}):(\d+)\):? ?`)

// accessDecision is how SELinux says what it has denied or granted.
var accessDecision = regexp.MustCompile(`^ *avc: +(\w+) +\{([\w ]*)\}`)

// readAudit takes one record of auditd's log. Its message is all of the record in its own order, with hexadecimal and numbers decoded.
//
// A record has up to three authors: the kernel, a program whose text stands in msg='...', and auditd, which adds names.
// A program chooses its text freely, so none of that takes the place of another's field.
func readAudit(line string) (c Claim, isKnown bool) {
	header := auditHeader.FindStringSubmatch(line)
	if header == nil {
		return Claim{}, false
	}
	node, recordType, seconds, fraction, serial := header[1], header[2], header[3], header[4], header[5]
	c.Format, c.Time, c.Writer = "auditd", auditTime(seconds, fraction), recordType
	c.set("node", node)
	c.set("record_type", recordType)
	c.set("sequence", serial)

	before, ofProgram, after := cutProgramsText(line[len(header[0]):])
	outer, inner := auditPart{recordType: recordType}, auditPart{recordType: recordType}
	c.Message = outer.read(before) + inner.read(ofProgram) + outer.read(after)

	if result := resultOf(outer.fields); result != "" {
		c.set("result", result)
	} else {
		c.set("result", resultOf(inner.fields))
	}
	isTaken := map[string]bool{}
	for _, f := range outer.fields {
		c.add(f.name, f.value)
		isTaken[f.name] = true
	}
	for _, f := range inner.fields {
		if isTaken[f.name] || isNeverAPrograms(f.name) {
			f.name = "msg." + f.name
		}
		c.add(f.name, f.value)
	}
	return c, true
}

// auditTime takes digits, as auditHeader has found them.
func auditTime(seconds, fraction string) time.Time {
	const digitsOfNanos = 9
	whole, _ := strconv.ParseInt(seconds, 10, 64)
	nanos, _ := strconv.ParseInt(fraction+strings.Repeat("0", digitsOfNanos-len(fraction)), 10, 64)
	return time.Unix(whole, nanos)
}

// isNeverAPrograms reports whether a name is the kernel's, auditd's or ours, even if the record lacks it.
func isNeverAPrograms(name string) bool {
	switch name {
	case "pid", "uid", "auid", "ses", "subj", "node", "record_type", "sequence", "result":
		return true
	}
	return strings.HasPrefix(name, "subj_") || name != strings.ToLower(name)
}

// cutProgramsText returns a record in three parts, with the quotes in the outer ones. The kernel does not escape
// a program's text, so that reaches to the last quote after which a field could end.
func cutProgramsText(record string) (before, ofProgram, after string) {
	const opening = "msg='"
	start := -1
	for f := range fieldsIn(record) {
		if strings.HasPrefix(record[f.start:], opening) {
			start = f.start + len(opening)
			break
		}
	}
	if start < 0 {
		return record, "", ""
	}
	for end := len(record) - 1; end >= start; end-- {
		if record[end] == '\'' && (end+1 == len(record) || separatorAt(record[end+1:]) > 0) {
			return record[:start], record[start:end], record[end:]
		}
	}
	return record[:start], record[start:], ""
}

// An auditPart collects the fields of one author.
type auditPart struct {
	recordType string
	arch       string // decoded, which the number of a system call depends on
	fields     []field
}

type field struct{ name, value string }

// read adds a text's fields, and returns the text with their values decoded. All else in it stays as it is.
func (p *auditPart) read(text string) string {
	if decision := accessDecision.FindStringSubmatch(text); decision != nil {
		p.fields = append(p.fields, field{"seresult", decision[1]}, field{"seperms", strings.Join(strings.Fields(decision[2]), ",")})
	}
	var message strings.Builder
	copied := 0
	for f := range fieldsIn(text) {
		between := text[copied:f.start]
		message.WriteString(separatorsAsSpaces.Replace(between))
		message.WriteString(p.take(f, between, text[f.start:f.end]))
		copied = f.end
	}
	message.WriteString(separatorsAsSpaces.Replace(text[copied:]))
	return message.String()
}

// take adds one field and those that follow from it, and returns how the message has it.
func (p *auditPart) take(f writtenField, textBefore, asWritten string) string {
	if f.name == "msg" && f.value == "'" { // which opens the program's text
		return asWritten
	}
	if parts := p.socketAddress(f); parts != nil {
		var pairs []string
		for _, name := range slices.Sorted(maps.Keys(parts)) {
			p.fields = append(p.fields, field{name, parts[name]})
			pairs = append(pairs, name+"="+quotedIfNeeded(parts[name]))
		}
		return strings.Join(pairs, " ")
	}

	name, value := f.name, p.decode(f)
	if word := strings.TrimSpace(textBefore); p.recordType == "LOGIN" && (word == "old" || word == "new") { // as older kernels write
		name = word + "_" + name
	}
	p.fields = append(p.fields, field{name, value})
	p.fields = append(p.fields, partsOfContext(name, value)...)
	if value == f.value {
		return asWritten
	}
	return f.name + "=" + quotedIfNeeded(value)
}

// resultOf returns "success" or "fail" if all of some fields that say either agree. What is not understood is no failure.
func resultOf(fields []field) (result string) {
	for _, f := range fields {
		if f.name != "res" && f.name != "success" {
			continue
		}
		said := results[strings.ToLower(strings.TrimSuffix(f.value, ")"))] // older programs have it in brackets
		if said == "" || result != "" && said != result {
			return ""
		}
		result = said
	}
	return result
}

var results = map[string]string{
	"1": "success", "yes": "success", "success": "success",
	"0": "fail", "no": "fail", "fail": "fail", "failed": "fail", "failure": "fail",
}

// quotedIfNeeded keeps a command's text from passing for further fields.
func quotedIfNeeded(value string) string {
	if strings.ContainsAny(value, ` "'=`) {
		return strconv.Quote(value)
	}
	return value
}
