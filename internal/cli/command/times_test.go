package command

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestTimesAsPeopleTypeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in which it is the midnight that begins the year 2000
		for typed, want := range map[string]string{
			"2027-01-31T09:00:00.5+01:00": "2027-01-31T08:00:00.5Z",
			"2027-01-31t09:00z":           "2027-01-31T09:00:00Z",
			" 2027-01-31  09:00:07 UTC":   "2027-01-31T09:00:07Z",
			"2027-01-31 09:00:07 -0500":   "2027-01-31T14:00:07Z",
			"2027-01-31 9:00":             "2027-01-31T09:00:00Z",
			"2027-01-31":                  "2027-01-31T23:59:59.999999Z",
			"6h":                          "1999-12-31T18:00:00Z",
			"1d12h ago":                   "1999-12-30T12:00:00Z",
			"-90m":                        "1999-12-31T22:30:00Z",
			"now":                         "2000-01-01T00:00:00Z",
			"":                            "",
			"6":                           "",
			"6M":                          "",
			"01/02/2027":                  "",
			"2027-02-30":                  "",
			"2027-01-31 09:00 EST":        "",
			"0001-01-01T00:00:00Z":        "",
		} {
			var since, until time.Time
			cmd := &cobra.Command{}
			WindowFlags(cmd, &since, &until)
			got := ""
			if cmd.Flags().Set("until", typed) == nil {
				got = until.UTC().Format(time.RFC3339Nano)
			}
			if got != want {
				t.Errorf("--until %q gives %q, want %q", typed, got, want)
			}
		}
	})
}

func TestAWindowCannotBeginInTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for typed, isTaken := range map[string]bool{
			"2000-01-01": true, "now": true, "2000-01-01 08:00 +09:00": true,
			"2000-01-01 08:00": false, "2000-01-02": false, "2000-01-01T00:00:01Z": false,
		} {
			cmd := &cobra.Command{}
			WindowFlags(cmd, new(time.Time), new(time.Time))
			if err := cmd.Flags().Set("since", typed); (err == nil) != isTaken {
				t.Errorf("--since %q gives %v", typed, err)
			}
		}
	})
}

// Whether "7d" lies before or after now would be a guess.
func TestOnlyAWindowTakesAnAge(t *testing.T) {
	cmd := &cobra.Command{}
	TimeFlag(cmd, new(time.Time), "until", "")
	if cmd.Flags().Set("until", "7d") == nil {
		t.Error("an age was taken")
	}
}

func TestADateThatEndsAPeriodIncludesItsDay(t *testing.T) {
	for name, wantHour := range map[string]int{"since": 0, "until": 23, "entries-until": 23} {
		var got time.Time
		cmd := &cobra.Command{}
		TimeFlag(cmd, &got, name, "")
		if err := cmd.Flags().Set(name, "2027-01-31"); err != nil || got.Day() != 31 || got.Hour() != wantHour {
			t.Errorf("--%s gives %v: %v", name, got, err)
		}
	}
}
