package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/rebuild"
)

// An earlier result stands for today's only if its host has saved nothing since that the order asks for.
//
// By that rule alone, a round over running hosts could never be resumed. So the results of an unfinished
// round also stand if they claim no end. They are then as much behind as if the round had been slow.

// SayKeptBehind is for the summary of a round that was resumed.
func SayKeptBehind(hosts int) string {
	return fmt.Sprintf("%d open hosts have saved more since the unfinished run that rebuilt them: repeat the command to get that too", hosts)
}

// noteBeginning finds out when the round began that is to be resumed, or else notes that one begins now.
func (f *folder) noteBeginning() error {
	text, err := os.ReadFile(f.path(resumeFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.begun.UnmarshalText(text) == nil {
		return nil
	}
	f.begun = time.Now().UTC().Truncate(time.Microsecond)
	return durable.WriteFile(durable.OS, f.path(resumeFile), []byte(f.begun.Format(time.RFC3339Nano)))
}

// mayResumeFrom reports whether a result is of the round that is being resumed, and says that more may follow it.
func (f *folder) mayResumeFrom(before *rebuild.Report) bool {
	hasStopped := len(before.Lives) > 0 && before.Lives[len(before.Lives)-1].Stopped
	return !before.Rebuilt.Before(f.begun) && before.Count(rebuild.OpenEnd) > 0 && !hasStopped
}

// hasGoneOn reports whether a life goes further now than an earlier result has read it, unless that had passed the end of its range.
func (f *folder) hasGoneOn(before, present *rebuild.Report) bool {
	asked := &f.Request
	hadEnded := !asked.Until.IsZero() && asked.Until.Before(before.Rebuilt)
	for _, then := range before.Lives {
		isPastTheNumbers := asked.To != 0 && then.Next > asked.To
		isItsOpenEnd := func(f rebuild.Finding) bool {
			return f.Kind == rebuild.OpenEnd && f.Life == then.Life && f.First >= then.Next
		}
		mayEndOpen := before.Omitted[rebuild.OpenEnd] > 0 || slices.ContainsFunc(before.Findings, isItsOpenEnd)
		isPastThePeriod := hadEnded && !then.Stopped && !mayEndOpen
		goesFurther := func(now rebuild.Life) bool {
			// A run may have sealed only notes, or nothing but its start or its stop.
			hasSealedMore := now.Stopped != then.Stopped || lastSealed(present, now).After(lastSealed(before, then))
			return now.Life == then.Life && (now.Next > then.Next || now.Next == then.Next && hasSealedMore)
		}
		if !isPastTheNumbers && !isPastThePeriod && slices.ContainsFunc(present.Lives, goesFurther) {
			return true
		}
	}
	return false
}

// lastSealed returns the host's time at the end of a life, as far as a report shows it.
func lastSealed(report *rebuild.Report, life rebuild.Life) time.Time {
	last := life.StoppedAt
	for _, f := range report.Findings {
		if f.Kind == rebuild.OpenEnd && f.Life == life.Life && f.Time.After(last) {
			last = f.Time
		}
	}
	return last
}
