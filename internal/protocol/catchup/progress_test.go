package catchup

import (
	"math"
	"testing"
	"time"
)

// The loudest hosts come first. Going by entries alone, the rest would seem nearly done.
func TestTheTimeToGoAllowsForQuietHosts(t *testing.T) {
	const hosts = 40_000
	const timeOfEntry, timeOfVisit = 3 * time.Microsecond, 400 * time.Microsecond
	entriesOf := func(host int) uint64 { return 1 + uint64(50_000/math.Pow(float64(host+1), 0.9)) }
	timeOf := func(host int) time.Duration { return timeOfVisit + timeOfEntry*time.Duration(entriesOf(host)) }

	var progress Progress
	var forecast Forecast
	now := 3 * time.Second // reading the lists
	began, end := now, now
	for host := range hosts {
		progress.note(0, entriesOf(host))
		end += timeOf(host)
	}
	if toGo := forecast.TimeToGo(progress, now); toGo != 0 {
		t.Errorf("before it has gained anything, it says %v", toGo)
	}
	for host := range hosts {
		progress.note(entriesOf(host), 0)
		now += timeOf(host)
		said, truth := forecast.TimeToGo(progress, now), end-now
		if said == 0 && now-began < 2*time.Second {
			continue
		}
		if (said - truth).Abs() > truth/5 {
			t.Fatalf("after %d hosts it says %v, with %v to go", host+1, said, truth)
		}
	}
}

func TestStoredEntriesNeverBringTheCountToZero(t *testing.T) {
	p := Progress{BehindEntries: 10}
	if left := p.WithStored(4).BehindEntries; left != 6 {
		t.Errorf("%d are left of 10 after 4", left)
	}
	if p.WithStored(12).BehindEntries == 0 {
		t.Error("it is behind in nothing before any visit has ended")
	}
}

func TestEntriesThatANewListShowsAsStoredDoNotCountTwice(t *testing.T) {
	var u Unreported
	if stored, listed := u.Update(Progress{}, 100, 100), u.Update(Progress{GainedEntries: 90}, 120, 120); stored != 100 || listed != 30 {
		t.Errorf("%d entries are unreported before the list, and %d after it", stored, listed)
	}
}
