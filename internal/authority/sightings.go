package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps the sightings by which the authority knows how old an epoch is (R33).
// To lose some of them only puts off a cut.

const (
	// SightingsFolder has a file for each sighting, named by its time.
	SightingsFolder = "sightings"
	// SightedFile says that sightings have begun, so that an authority which has lost them all does
	// not pass for one of an older cluster. Such a one gets this file with its first sighting.
	SightedFile = "sighted"
)

const (
	sightingName = "20060102T150405Z"

	// sightingsSlack is how long a sighting is kept after a later one has become old enough. The later one may lack some lives.
	sightingsSlack = 28 * 24 * time.Hour
)

func (a *Authority) sightingsPath() string { return filepath.Join(a.dir, SightingsFolder) }

// RecordSighting keeps what the answers for expiry.SightingDate show. It returns the sighting, or
// nil if seven servers agree on no life.
func (a *Authority) RecordSighting(answers *expiry.Answers, now time.Time) (sighting *expiry.Sighting, err error) {
	err = a.locked(func(c *trust.Cluster) error {
		hasBegun, err := a.HasBegunSightings()
		if err != nil {
			return err
		}
		taken := wholeSeconds(now).Add(time.Second) // never earlier than the answers
		if !hasBegun {
			taken = expiry.Undated
		}
		seen := expiry.NewSighting(c, answers, taken)
		if len(seen.Cuts) == 0 {
			return nil
		}
		sighting = seen
		if err := a.writeSighting(seen); err != nil || hasBegun {
			return err
		}
		return a.beginSightings(now)
	})
	return sighting, err
}

// beginSightings writes an empty sighting, which says from when on the authority has been looking.
func (a *Authority) beginSightings(now time.Time) error {
	if err := a.writeSighting(&expiry.Sighting{Taken: wholeSeconds(now)}); err != nil {
		return err
	}
	note := "This authority cuts only what its sightings show to be old. Do not remove this file.\n"
	return durable.WriteFile(a.fs, filepath.Join(a.dir, SightedFile), []byte(note))
}

// HasBegunSightings is false only for the authority of an older cluster, until its first.
func (a *Authority) HasBegunSightings() (bool, error) {
	hasFile, err := durable.Exists(a.fs, filepath.Join(a.dir, SightedFile))
	if hasFile || err != nil {
		return hasFile, err
	}
	times, err := a.sightingTimes()
	return len(times) > 0, err
}

func (a *Authority) writeSighting(s *expiry.Sighting) error {
	if err := a.fs.MkdirAll(a.sightingsPath()); err != nil {
		return err
	}
	return durable.WriteFile(a.fs, filepath.Join(a.sightingsPath(), s.Taken.Format(sightingName)), s.Marshal())
}

// sightingTimes returns the times of the sightings, the earliest first.
func (a *Authority) sightingTimes() ([]time.Time, error) {
	names, err := a.fs.List(a.sightingsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var times []time.Time
	for _, name := range names {
		if taken, err := time.Parse(sightingName, name); err == nil {
			times = append(times, taken)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times, err
}

// sightings reads one file at a time, since a fleet's have megabytes.
func (a *Authority) sightings(yield func(*expiry.Sighting, error) bool) {
	times, err := a.sightingTimes()
	if err != nil {
		yield(nil, err)
		return
	}
	for _, taken := range times {
		if !yield(a.readSighting(taken)) {
			return
		}
	}
}

func (a *Authority) readSighting(taken time.Time) (*expiry.Sighting, error) {
	name := filepath.Join(a.sightingsPath(), taken.Format(sightingName))
	file, err := durable.ReadFile(a.fs, name)
	if err != nil {
		return nil, err
	}
	sighting, err := expiry.ParseSighting(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: restore it from its backup, or remove it", name, err)
	}
	return sighting, nil
}

// forgetOldSightings removes those that no cut after one of a date will need. A hold may need any.
func (a *Authority) forgetOldSightings(c *trust.Cluster, date time.Time) error {
	times, err := a.sightingTimes()
	if err != nil || len(c.Holds) > 0 {
		return err
	}
	for i := 0; i+1 < len(times) && times[i+1].Before(date.Add(-sightingsSlack)); i++ {
		if err := a.fs.Remove(filepath.Join(a.sightingsPath(), times[i].Format(sightingName))); err != nil {
			return err
		}
	}
	return nil
}
