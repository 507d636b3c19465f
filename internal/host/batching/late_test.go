package batching

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestWaitingCountsOnlyWhileLittleGetsThrough(t *testing.T) {
	for name, c := range map[string]struct {
		every    time.Duration // between two waits
		accepted int64         // in that time
		want     uint64
	}{
		"one long wait":                 {time.Second, 0, 60},
		"a trickle":                     {time.Second, 4096, 60},
		"a writer that keeps giving up": {5 * time.Second, 0, 60},
		"a fast writer":                 {100 * time.Millisecond, 64 << 10, 0},
		"short waits, far apart":        {5 * time.Second, 100, 0},
	} {
		var u holdUp
		var seconds uint64
		began := time.Now()
		for elapsed := time.Duration(0); elapsed <= time.Minute; elapsed += c.every {
			seconds += u.wait(began.Add(elapsed))
			if c.accepted > 0 {
				u.accept(c.accepted)
			}
		}
		if seconds != c.want {
			t.Errorf("%s: %d s of a minute are reported, want %d", name, seconds, c.want)
		}
	}
}

func TestABatchSaysHowLateItsNotesAre(t *testing.T) {
	began := time.Now()
	unreadable := func(source string, seconds uint64) chain.SourceNote {
		return chain.SourceNote{Trouble: chain.SourceUnreadable, Source: source, Count: seconds}
	}
	type notes = []chain.SourceNote
	for name, c := range map[string]struct {
		arrears      arrears
		after        time.Duration
		loaded, want notes
	}{
		"nothing is owed":       {arrears{}, time.Hour, nil, nil},
		"a usual linger":        {arrears{since: began, source: "a"}, time.Second, nil, nil},
		"a long linger":         {arrears{since: began, source: "a"}, 5 * time.Second, nil, notes{unreadable("a", 5)}},
		"a short wait for room": {arrears{since: began, source: "a", waited: true}, time.Millisecond, nil, notes{unreadable("a", 1)}},
		"a note that falls short": {arrears{since: began, source: "a", waited: true}, time.Minute,
			notes{unreadable("b", 3), unreadable("a", 10)}, notes{unreadable("b", 3), unreadable("a", 60)}},
	} {
		batch := openBatch{arrears: c.arrears, sourceNotes: c.loaded}
		if got := batch.notesAt(began.Add(c.after)); !slices.Equal(got, c.want) {
			t.Errorf("%s: the notes are %v, want %v", name, got, c.want)
		}
	}
}
