package server

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// note is a read whose line, if it needs one, is written.
func (t *readTrace) note(read tracedRead, uptime time.Duration) (covers time.Duration, needsLine bool) {
	covers, needsLine = t.lineFor(read, uptime)
	if needsLine {
		t.noteWritten(read)
	}
	return covers, needsLine
}

// R13. The grant reads every host of a fleet in each minute.
func TestAGrantForTheFleetAddsBoundedLinesADay(t *testing.T) {
	const hosts = 40_000
	var trace readTrace
	readOf := func(grant byte, host int) tracedRead {
		return tracedRead{grant: trust.Key{grant}, stream: chain.Stream{Host: strconv.Itoa(host), Life: 1}}
	}
	lines := 0
	for minute := range time.Duration(8) {
		for host := range hosts {
			if _, needsLine := trace.note(readOf(1, host), minute*time.Minute); needsLine {
				lines++
			}
		}
	}
	if lines > tracedReadsInDay+hosts {
		t.Errorf("the grant has added %d lines", lines)
	}
	if covers, needsLine := trace.note(readOf(1, hosts), time.Hour); !needsLine || covers != 23*time.Hour {
		t.Error("its first read of another host gets no line for the rest of the day")
	}
	if covers, needsLine := trace.note(readOf(2, 0), time.Hour); !needsLine || covers != 0 {
		t.Error("another grant's read gets no line of its own")
	}
	if covers, needsLine := trace.note(readOf(1, 0), 24*time.Hour); !needsLine || covers != 0 {
		t.Error("its read on the next day gets no line of its own")
	}
}

func TestAGrantWithoutEntriesHasNotAnInvestigatorsPlaces(t *testing.T) {
	watcher := caller{grant: new(trust.Grant)}
	watcher.grant.NoEntries = true
	if watcher.class() == budget.Investigator {
		t.Error("it counts as an investigator")
	}
}
