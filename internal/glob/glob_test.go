package glob

import (
	"strings"
	"testing"
)

func TestExpand(t *testing.T) {
	names := strings.Fields("WEB-1 web-22 a.b axb")
	for typed, want := range map[string]string{
		"web-* unknown": "WEB-1 web-22 unknown",
		"web-?":         "WEB-1",
		"a.*":           "a.b",
		"axb eb-*":      "",
	} {
		got, err := Expand(strings.Fields(typed), names)
		if strings.Join(got, " ") != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q (%v), want %q", typed, got, err, want)
		}
	}
}
