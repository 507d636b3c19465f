//go:build slow

package input

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
)

// Root and a user log by turns. The user's file has an "s" of its own, and both take their numbers from one counter.
func TestAUsersRecordsAreNotMissingFromTheSystemsJournal(t *testing.T) {
	t.Parallel()
	numbers := journalNumbers{}
	var missing uint64
	for _, cursor := range []string{"s=system;i=1;b=1", "s=user;i=2;b=1", "s=system;i=3;b=1", "s=user;i=4;b=1", "s=system;i=5;b=1"} {
		missing += numbers.missingBefore(cursor)
	}
	knownbug.Expect(t, "a user's journal records make false 'dropped' findings", func(t testing.TB) {
		if missing > 0 {
			t.Errorf("all five records were read, and %d are said to be missing", missing)
		}
	})
}
