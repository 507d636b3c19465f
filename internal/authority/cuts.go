package authority

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// SigningsFile lists the occasions on which the authority has signed cuts.
const SigningsFile = "cuts.jsonl"

// A Signing is one line of that list. No cut depends on it, since each proves itself, and of two
// the higher stands. A quiet hold goes by it to learn which cuts it must contest.
type Signing struct {
	Signed      time.Time    `json:"signed"` // by the authority's clock
	Date        time.Time    `json:"date"`
	ClusterFile trust.Digest `json:"cluster_file"`
	Lives       int          `json:"lives"`
	Whole       int          `json:"whole,omitzero"`
	PassedOver  []string     `json:"passed_over,omitempty"`
}

// An Age says what the authority takes as proof that an epoch is old.
type Age int

// The proofs of age.
const (
	// BySightings takes a sighting of its own, besides the servers' dates.
	BySightings Age = iota
	// ByServersDates takes those alone. They are too early where clocks were behind.
	ByServersDates
)

// PlanCuts returns the cuts that the servers' answers allow, and that the authority's own notes allow too.
// An authority that has no sighting yet, since its cluster is older than those, goes by the servers' dates.
func (a *Authority) PlanCuts(answers *expiry.Answers, age Age, now time.Time) (*expiry.Plan, error) {
	c, err := a.Cluster()
	if err != nil {
		return nil, err
	}
	plan, err := expiry.NewPlan(c, answers, now)
	if err != nil {
		return nil, err
	}
	notes, err := a.readHoldNotes()
	if err != nil {
		return nil, err
	}
	for _, cut := range plan.Cuts {
		if notes.coversQuietly(cut.Host) {
			plan.Spared = append(plan.Spared, cut)
		}
	}
	if err := a.applySightings(plan, answers.Sighted, age, now); err != nil {
		return nil, err
	}
	if err := plan.KeepUndatedEnds(a.sightings); err != nil {
		return nil, err
	}
	sealed, err := a.SealedHolds()
	if err != nil {
		return nil, err
	}
	var unheld []trust.Cut
	for _, cut := range plan.Cuts {
		// The servers would refuse a cut whose own date is that early, and asking again would not help.
		seemsEarlier := sealed.Contest(cut.Date) && !sealed.Contest(plan.Date)
		if notes.coversQuietly(cut.Host) || seemsEarlier {
			plan.QuietlyHeld = append(plan.QuietlyHeld, chain.StreamOf(&cut))
		} else {
			unheld = append(unheld, cut)
		}
	}
	plan.Cuts = unheld
	var unsighted []chain.Stream
	for _, life := range plan.Unsighted {
		if notes.coversQuietly(life.Host) {
			plan.QuietlyHeld = append(plan.QuietlyHeld, life)
		} else {
			unsighted = append(unsighted, life)
		}
	}
	plan.Unsighted = unsighted
	return plan, nil
}

// applySightings is given today's answers for a sighting, or nil.
func (a *Authority) applySightings(plan *expiry.Plan, sighted *expiry.Answers, age Age, now time.Time) error {
	hasSightings, err := a.HasBegunSightings()
	if err != nil || !hasSightings || age == ByServersDates {
		return err
	}
	if sighted != nil {
		if err := plan.RaiseTo(a.sightings, expiry.NewSighting(plan.Cluster, sighted, now)); err != nil {
			return err
		}
	}
	return plan.LimitTo(a.sightings)
}

// SignCuts signs a plan that was made under the current cluster file (R33).
func (a *Authority) SignCuts(plan *expiry.Plan, now time.Time) ([]trust.Cut, error) {
	if len(plan.Cuts) == 0 {
		return nil, nil
	}
	var cuts []trust.Cut
	err := a.locked(func(c *trust.Cluster) (err error) {
		// Someone may have placed a hold while the operator was reading the plan.
		if c.Digest() != plan.Cluster.Digest() {
			return errors.New("nothing was signed, since the cluster file has changed meanwhile: publish it, and ask the servers again")
		}
		if err := a.CheckMayDelete(c); err != nil {
			return err
		}
		notes, err := a.readHoldNotes()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(plan.Cuts, func(cut trust.Cut) bool { return notes.coversQuietly(cut.Host) }) {
			return errors.New("nothing was signed, since a quiet hold was placed meanwhile: run the command again")
		}
		sealed, err := a.SealedHolds()
		if err != nil {
			return err
		}
		if sealed.Contest(plan.Date) {
			return errors.New("nothing was signed, since the servers could not tell these cuts from those before a quiet hold: ask again, with a later date")
		}
		cuts, err = plan.Sign(a.key)
		if err != nil {
			return err
		}
		err = a.reviseAll(c, now, func(hold openedHold) {
			for _, cut := range cuts {
				hold.sealed.PassCuts(cut.Date, cut.ClusterFile)
			}
		})
		if err != nil {
			return err
		}
		if err := a.forgetOldSightings(c, plan.EarliestDate()); err != nil {
			return err
		}
		return a.recordSigning(signingOf(plan, now))
	})
	if err != nil {
		return nil, err
	}
	return cuts, nil
}

func signingOf(plan *expiry.Plan, now time.Time) Signing {
	signing := Signing{Signed: wholeSeconds(now), Date: plan.Date, ClusterFile: plan.Cluster.Digest(), Lives: len(plan.Cuts)}
	for _, cut := range plan.Cuts {
		if cut.Epoch == trust.WholeLife {
			signing.Whole++
		}
		if cut.PassedOver {
			signing.PassedOver = append(signing.PassedOver, fmt.Sprintf("%s/%d", cut.Host, cut.Life))
		}
	}
	return signing
}

func (a *Authority) recordSigning(signing Signing) error {
	file, err := a.readSignings()
	if err != nil {
		return err
	}
	line, err := json.Marshal(signing)
	if err != nil {
		return err
	}
	file = fmt.Appendf(file, "%s\n", line)
	return durable.WriteFile(a.fs, filepath.Join(a.dir, SigningsFile), file)
}

func (a *Authority) readSignings() ([]byte, error) {
	file, err := durable.ReadFile(a.fs, filepath.Join(a.dir, SigningsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return file, err
}

// signings returns all that this folder remembers.
func (a *Authority) signings() ([]Signing, error) {
	file, err := a.readSignings()
	if err != nil {
		return nil, err
	}
	var signings []Signing
	for line := range bytes.Lines(file) {
		var signing Signing
		if err := json.Unmarshal(line, &signing); err != nil {
			return nil, fmt.Errorf("%s is damaged: restore it from its backup, or delete all unpublished files of cuts and move it away", filepath.Join(a.dir, SigningsFile))
		}
		signings = append(signings, signing)
	}
	return signings, nil
}

// LatestCutDate returns the latest date of any cut that this folder remembers signing, or zero.
func (a *Authority) LatestCutDate() (time.Time, error) {
	signings, err := a.signings()
	var latest time.Time
	for _, signing := range signings {
		if signing.Date.After(latest) {
			latest = signing.Date
		}
	}
	return latest, err
}

// OutdateCuts returns a cluster file under which no cuts were signed. Once the servers have it, 'expire publish' refuses
// all that are signed so far. It returns nil if there are none. The authority cannot know which cuts are published.
//
// If need be it signs a successor that changes nothing, and so names neither a hold nor a host.
// A sealed hold cannot take its place: its file may be left behind, and servers of an earlier release ignore it.
func (a *Authority) OutdateCuts() (*trust.Cluster, error) {
	mayHaveSigned := false
	c, err := a.amendForBreach(func(*trust.Cluster) error {
		current, err := a.Cluster()
		if err != nil {
			return err
		}
		signings, err := a.signings()
		if err != nil {
			return err
		}
		mayHaveForgotten := a.CheckMayDelete(current) != nil
		mayHaveSigned = mayHaveForgotten || len(signings) > 0
		isCurrent := func(s Signing) bool { return s.ClusterFile == current.Digest() }
		if mayHaveForgotten || slices.ContainsFunc(signings, isCurrent) {
			return nil
		}
		return errUnchanged
	})
	if err != nil || !mayHaveSigned {
		return nil, err
	}
	return c, nil
}
