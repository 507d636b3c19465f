// Package claims reads what an entry says of itself: when its event happened, its message and its fields.
//
// The seal proves only that the host wrote these bytes. Whoever could write to its log has chosen all that
// is in them, so nothing here decides a hit, a window or a verdict.
//
// A claim never loses or changes a part of its entry. Each word is in its message or in a field, as it was written or
// decoded. If a reader has not understood all of an entry, the message is the whole entry. Reading takes linear time.
package claims

import (
	"bytes"
	"strconv"
	"time"
)

// A Claim is what one entry says.
type Claim struct {
	Format  string    // syslog, journal, otlp or auditd
	Time    time.Time // zero if it gives none
	Writer  string    // the program, with its machine and its process where the entry has those before its message
	Message string
	Fields  map[string]string

	// LacksZone means that the time was written without a zone or a year. It is taken for UTC, and may be hours off.
	LacksZone bool

	repeats map[string]int // of each name in Fields
}

// Read goes by the entry's bytes alone, since a file can hold any of the formats. The time at which it was sealed supplies a missing year.
func Read(entry []byte, sealed time.Time) (c Claim, isKnown bool) {
	switch {
	case bytes.HasPrefix(entry, []byte(`{"resourceLogs"`)):
		c, isKnown = readOTLP(entry)
	case bytes.HasPrefix(entry, []byte("{")):
		c, isKnown = readJournal(entry)
	case bytes.HasPrefix(entry, []byte("type=")), bytes.HasPrefix(entry, []byte("node=")):
		c, isKnown = readAudit(string(entry))
	default:
		c, isKnown = readSyslog(entry, sealed)
	}
	c.Time = c.Time.UTC()
	if c.Time.Year() < 1970 || c.Time.Year() > 9999 { // RFC 3339 has four digits
		c.Time, c.LacksZone = time.Time{}, false
	}
	return c, isKnown
}

// Summary returns the message as a classic log would have it.
func (c *Claim) Summary() string {
	if c.Writer == "" {
		return c.Message
	}
	return c.Writer + ": " + c.Message
}

func program(name, process string) string {
	if name == "" || process == "" {
		return name
	}
	return name + "[" + process + "]"
}

// set is add, but leaves out a field that is empty.
func (c *Claim) set(name, value string) {
	if value != "" {
		c.add(name, value)
	}
}

// add never replaces a field. The second of a name is called name#2, and so on.
func (c *Claim) add(name, value string) {
	if c.Fields == nil {
		c.Fields, c.repeats = map[string]string{}, map[string]int{}
	}
	free := name
	for {
		if _, isTaken := c.Fields[free]; !isTaken {
			c.Fields[free] = value
			return
		}
		c.repeats[name]++
		free = name + "#" + strconv.Itoa(1+c.repeats[name])
	}
}
