package chain

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

func TestTwoLogsHaveTwoNamesInFindings(t *testing.T) {
	one, other := SourceName("follow /var/log/вход.log"), SourceName("follow /var/log/сеть.log")
	knownbug.Expect(t, "each letter beyond ASCII becomes a question mark", func(t testing.TB) {
		if one == other {
			t.Errorf("both are called %q", one)
		}
	})
}
