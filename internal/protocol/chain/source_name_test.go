package chain

import (
	"strings"
	"testing"
)

func TestTwoLogsHaveTwoNamesInFindings(t *testing.T) {
	long := strings.Repeat("a", MaxSourceName)
	for _, pair := range [][2]string{
		{"follow /var/log/вход.log", "follow /var/log/сеть.log"},
		{"follow /caf\xe9", "follow /caf\xe8"},
		{long + "1" + long, long + "2" + long},
	} {
		one, other := SourceName(pair[0]), SourceName(pair[1])
		if one == other || !IsSourceName(one) || !IsSourceName(other) {
			t.Errorf("they are called %q and %q", one, other)
		}
	}
}

func TestANameInAFindingIsEscapedOnlyWhereItHasToBe(t *testing.T) {
	for given, want := range map[string]string{
		`follow /var/log/"a"\b?.log`: `follow /var/log/"a"\b?.log`,
		"follow /é\x1b\n\xff":        `follow /\u00e9\x1b\n\xff`,
	} {
		if got := SourceName(given); got != want {
			t.Errorf("%q became %q", given, got)
		}
	}
}
