package claims

import (
	"bytes"
	"strings"
	"time"

	"github.com/leodido/go-syslog/v4"
	"github.com/leodido/go-syslog/v4/rfc3164"
	"github.com/leodido/go-syslog/v4/rfc5424"
)

// readSyslog takes a message of RFC 5424 or RFC 3164, or a line of the files that syslog daemons write.
func readSyslog(entry []byte, sealed time.Time) (c Claim, isKnown bool) {
	message, _ := rfc5424.NewMachine(rfc5424.WithOptionalPriority()).Parse(entry)
	if modern, isModern := message.(*rfc5424.SyslogMessage); isModern && modern != nil {
		c = claimOf(&modern.Base)
		if modern.StructuredData != nil {
			c.addStructuredData(string(entry))
		}
		return c, true
	}

	message, _ = rfc3164.NewMachine(rfc3164.WithOptionalPriority(), rfc3164.WithRFC3339(), rfc3164.WithSecondFractions(),
		rfc3164.WithLenientDay(), rfc3164.WithEmbeddedNewlines()).Parse(entry)
	classic, isClassic := message.(*rfc3164.SyslogMessage)
	if !isClassic || classic == nil || classic.Timestamp == nil {
		return Claim{}, false
	}
	c = claimOf(&classic.Base)
	// The parser takes any line that begins with a time, and can then lose a word of it.
	if classic.Appname == nil || !bytes.HasSuffix(entry, []byte(c.Summary())) {
		c = Claim{Format: c.Format, Time: c.Time, Message: string(entry)}
	}
	if c.Time.Year() == 0 {
		c.Time, c.LacksZone = withYear(c.Time, sealed), true
	}
	return c, true
}

// addStructuredData takes a message that is valid by RFC 5424. The parser's maps have only the last of a repeated parameter.
func (c *Claim) addStructuredData(entry string) {
	const fieldsOfTheHeader = 6
	rest := entry
	for range fieldsOfTheHeader {
		_, rest, _ = strings.Cut(rest, " ")
	}
	for strings.HasPrefix(rest, "[") {
		length := strings.IndexAny(rest, " ]")
		if length < 0 {
			return
		}
		element := "data." + rest[len("["):length]
		rest = rest[length:]
		if strings.HasPrefix(rest, "]") {
			c.add(element, "")
		}
		for strings.HasPrefix(rest, " ") {
			var name, value string
			name, rest, _ = strings.Cut(rest[len(" "):], `="`)
			value, rest = cutParameter(rest)
			c.add(element+"."+name, value)
		}
		rest = strings.TrimPrefix(rest, "]")
	}
}

var parameterEscapes = strings.NewReplacer(`\"`, `"`, `\\`, `\`, `\]`, "]")

// cutParameter cuts a text around the quote that ends a parameter's value.
func cutParameter(text string) (value, rest string) {
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return parameterEscapes.Replace(text[:i]), text[i+1:]
		}
	}
	return text, ""
}

func claimOf(m *syslog.Base) (c Claim) {
	c.Format = "syslog"
	c.Time = valueOf(m.Timestamp)
	c.Writer = strings.TrimSpace(valueOf(m.Hostname) + " " + program(valueOf(m.Appname), valueOf(m.ProcID)))
	c.Message = valueOf(m.Message)
	c.set("facility", valueOf(m.FacilityLevel()))
	c.set("severity", valueOf(m.SeverityLevel()))
	c.set("hostname", valueOf(m.Hostname))
	c.set("program", valueOf(m.Appname))
	c.set("pid", valueOf(m.ProcID))
	c.set("message_id", valueOf(m.MsgID))
	return c
}

func valueOf[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}

// withYear returns the last such date that is no more than a day after the seal, since a zone can be ahead of UTC.
func withYear(t, sealed time.Time) time.Time {
	latest := sealed.Add(24 * time.Hour)
	for year := latest.UTC().Year(); ; year-- {
		dated := time.Date(year, t.Month(), t.Day(), t.Hour(), t.Minute(), t.Second(), t.Nanosecond(), time.UTC)
		if dated.Day() == t.Day() && !dated.After(latest) { // not every year has 29 February
			return dated
		}
	}
}
