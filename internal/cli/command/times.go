package command

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// TimeFlag adds a flag that takes a time, and is zero if left out. A time without a zone is in UTC,
// as those in reports are. Periods include their ends, so a date alone is the end of that day if the flag's name ends in "until".
func TimeFlag(cmd *cobra.Command, t *time.Time, name, usage string) {
	value := &timeValue{time: t}
	if strings.HasSuffix(name, "until") {
		value.timeOfDay = oneDay - time.Second
	}
	cmd.Flags().Var(value, name, usage)
}

// WindowFlags adds --since and --until for a time in the past, each of which also takes an age.
// A window that has not begun has no entries, and would pass for proof that nothing happened, so --since refuses the future.
func WindowFlags(cmd *cobra.Command, since, until *time.Time) {
	SinceFlag(cmd, since)
	cmd.Flags().Var(&timeValue{time: until, looksBack: true, timeOfDay: oneDay - time.Microsecond}, "until", "the latest time, likewise")
}

// SinceFlag adds the first of those alone.
func SinceFlag(cmd *cobra.Command, since *time.Time) {
	cmd.Flags().Var(&timeValue{time: since, looksBack: true, mustBePast: true}, "since", "the earliest time by the host's clock, as a date in UTC or an age such as 6h")
}

// IsRelative reports whether a flag of WindowFlags was given as an age.
func IsRelative(cmd *cobra.Command, name string) bool {
	return cmd.Flag(name).Value.(*timeValue).isRelative
}

// TimeOf returns the time of a flag of WindowFlags, or zero if the command has none.
func TimeOf(cmd *cobra.Command, name string) time.Time {
	if flag := cmd.Flag(name); flag != nil {
		return *flag.Value.(*timeValue).time
	}
	return time.Time{}
}

const oneDay = 24 * time.Hour

type timeValue struct {
	time       *time.Time
	typed      string
	timeOfDay  time.Duration // for a date alone
	looksBack  bool
	mustBePast bool
	isRelative bool
}

func (*timeValue) Type() string     { return "TIME" }
func (v *timeValue) String() string { return v.typed }

func (v *timeValue) Set(typed string) error {
	t, isDate := parseDate(typed)
	ago, isAge := parseAge(typed)
	switch {
	case isDate && t.IsZero():
		return errors.New("that time stands for none: give another, or leave the flag out")
	case isDate && v.mustBePast && t.After(time.Now()):
		return fmt.Errorf("that is in the future: it is now %s, and a time without a zone is in UTC. Add your zone, as in '2027-01-31 09:00 +09:00', or give an age such as 6h",
			time.Now().UTC().Format("2006-01-02 15:04:05 UTC"))
	case isDate && !strings.Contains(typed, ":"):
		*v.time = t.Add(v.timeOfDay)
	case isDate:
		*v.time = t
	case isAge && v.looksBack:
		*v.time = time.Now().Add(-ago).UTC().Truncate(time.Microsecond)
	case v.looksBack:
		return errors.New("use RFC 3339, as in 2027-01-31T09:00:00Z, or '2027-01-31 09:00' or 2027-01-31 in UTC, or an age such as 90m or 7d")
	default:
		return errors.New("use RFC 3339, as in 2027-01-31T09:00:00Z, or '2027-01-31 09:00' or 2027-01-31 in UTC")
	}
	v.typed, v.isRelative = typed, !isDate
	return nil
}

// parseDate takes RFC 3339, and the ways in which people and reports shorten it. It takes no zone by
// its name but UTC, and no date that begins with its day or its month, since those mean several things.
func parseDate(typed string) (time.Time, bool) {
	text := strings.Join(strings.Fields(strings.ToUpper(typed)), " ")
	if len(text) > len(time.DateOnly) && text[len(time.DateOnly)] == 'T' {
		text = strings.Replace(text, "T", " ", 1)
	}
	if t, err := time.Parse(time.DateOnly, text); err == nil {
		return t, true
	}
	for _, clock := range []string{" 15:04", " 15:04:05"} {
		for _, zone := range []string{"", " UTC", "Z07:00", " Z07:00", "Z0700", " Z0700"} {
			if t, err := time.Parse(time.DateOnly+clock+zone, text); err == nil {
				return t, true
			}
		}
	}
	return time.Time{}, false
}

var age = regexp.MustCompile(`^-?(?:(\d{1,4})d)?([0-9.hms]*)(?: ago)?$`)

// parseAge takes a duration such as 90m, 6h, 7d or 1d12h.
func parseAge(typed string) (time.Duration, bool) {
	if typed == "now" {
		return 0, true
	}
	parts := age.FindStringSubmatch(strings.TrimSpace(typed))
	if parts == nil || parts[1]+parts[2] == "" {
		return 0, false
	}
	days, _ := strconv.Atoi(parts[1]) // none are zero
	rest, err := time.ParseDuration("0s" + parts[2])
	return time.Duration(days)*oneDay + rest, err == nil && rest < 100*365*oneDay
}
