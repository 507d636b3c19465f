package input

import (
	"testing"
	"time"
)

func TestWhenALeftFileIsGivenUp(t *testing.T) {
	now := time.Unix(1e9, 0)
	lately, longAgo := now.Add(-time.Minute), now.Add(-time.Hour)
	for name, c := range map[string]struct {
		file           leftFile
		spent, isAlarm bool
	}{
		"rotated long ago":             {leftFile{activeAt: longAgo}, false, false},
		"rotated a moment ago":         {leftFile{activeAt: lately}, false, true},
		"compressed a moment ago":      {leftFile{activeAt: longAgo, removedAt: lately}, false, false},
		"compressed long ago":          {leftFile{activeAt: longAgo, removedAt: longAgo}, true, false},
		"removed, and written to":      {leftFile{activeAt: lately, removedAt: longAgo, grewLate: true}, false, true},
		"removed, with a quiet writer": {leftFile{activeAt: longAgo, removedAt: longAgo, grewLate: true}, true, true},
	} {
		if c.file.isSpent(now) != c.spent || c.file.mayHaveAWriter(now) != c.isAlarm {
			t.Errorf("%s: spent is %v, and it may have a writer: %v", name, c.file.isSpent(now), c.file.mayHaveAWriter(now))
		}
	}
}
