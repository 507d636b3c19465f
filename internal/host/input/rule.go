package input

import (
	"fmt"
	"slices"
	"strings"
)

// The names of syslog's facilities and severities, by number.
var (
	facilities = []string{
		"kern", "user", "mail", "daemon", "auth", "syslog", "lpr", "news", "uucp", "cron", "authpriv", "ftp",
		"ntp", "audit", "console", "clock", "local0", "local1", "local2", "local3", "local4", "local5", "local6", "local7",
	}
	severities = []string{"emerg", "alert", "crit", "err", "warning", "notice", "info", "debug"}
)

// userFacility stands in where a source names none.
const userFacility = 1

// A Rule picks the entries whose batch is closed at once instead of lingering.
// It has, for each facility, a bit for each severity. The zero Rule picks none.
type Rule [24]uint8

// ParseRule reads selectors such as auth, kern.warning or *.crit: a facility,
// and optionally the least grave severity that counts.
func ParseRule(selectors []string) (Rule, error) {
	var r Rule
	for _, selector := range selectors {
		facility, severity, dotted := strings.Cut(selector, ".")
		if !dotted || severity == "*" {
			severity = "debug"
		}
		if facility != "*" && !slices.Contains(facilities, facility) {
			return r, fmt.Errorf("no facility is called %q: use * or one of %s", facility, strings.Join(facilities, ", "))
		}
		least := slices.Index(severities, severity)
		if least < 0 {
			return r, fmt.Errorf("no severity is called %q: use one of %s", severity, strings.Join(severities, ", "))
		}
		for i, name := range facilities {
			if facility == "*" || facility == name {
				r[i] |= 0xff >> (7 - least)
			}
		}
	}
	return r, nil
}

func (r *Rule) matches(facility, severity int) bool {
	return uint(facility) < uint(len(r)) && uint(severity) < 8 && r[facility]>>severity&1 == 1
}

// matchesSyslog goes by the <priority> with which RFC 5424 and RFC 3164 messages begin.
func (r *Rule) matchesSyslog(entry []byte) bool {
	if len(entry) == 0 || entry[0] != '<' {
		return false
	}
	priority := 0
	for i, c := range entry[1:min(len(entry), len("<191>"))] {
		if c < '0' || c > '9' {
			return c == '>' && i > 0 && r.matches(priority/8, priority%8)
		}
		priority = 10*priority + int(c-'0')
	}
	return false
}

// matchesOTLP goes by OpenTelemetry's severity number, in the way that its log
// data model maps syslog's severities.
func (r *Rule) matchesOTLP(number int) bool {
	for severity, least := range [...]int{21, 19, 18, 17, 13, 10, 9, 1} {
		if number >= least {
			return r.matches(userFacility, severity)
		}
	}
	return false
}
