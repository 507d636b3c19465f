package authority

import (
	"errors"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is for a hold that follows the release of one of the other kind (R33).
//
// The authority cannot know whether that release is published yet. The invariant is that the servers get it no
// sooner than the new hold, in whichever order the two were signed. For the hold that is signed first, see Release.

// A liftedHold is what the authority remembers of a released hold. It has either a version or an ID.
type liftedHold struct {
	Version uint32   `json:"version,omitzero"` // of the cluster file that has released it
	ID      [16]byte `json:"id,omitzero"`      // of the sealed hold
}

// noteLifted comes before a release is signed, since a note too many only has a hold sent first.
func (a *Authority) noteLifted(isMeant func(trust.Hold) bool) error {
	c, err := a.Cluster()
	if err != nil {
		return err
	}
	opened, err := a.openSealed()
	if err != nil {
		return err
	}
	var lifted []liftedHold
	for _, hold := range c.Holds {
		if isMeant(hold) {
			lifted = append(lifted, liftedHold{Version: c.Version + 1})
		}
	}
	for _, hold := range opened {
		if isMeant(hold.terms) {
			lifted = append(lifted, liftedHold{ID: hold.sealed.ID})
		}
	}
	if len(lifted) == 0 {
		return nil
	}
	return a.changeHoldNotes(func(notes *holdNotes) { notes.Lifted = append(notes.Lifted, lifted...) })
}

// precedeReleases has a new sealed hold go to the servers before each cluster file that has released a hold.
// Whose hosts those were makes no difference, since the servers know that, and can read which versions it precedes.
func (a *Authority) precedeReleases(hold *expiry.SealedHold) error {
	notes, err := a.readHoldsFile()
	for _, lifted := range notes.Lifted {
		if lifted.Version != 0 {
			hold.Precede(lifted.Version)
		}
	}
	return err
}

// tieReleases signs the releases of quiet holds again, so that they count only with the cluster file that has a new hold.
// Whose hosts they were for makes no difference, since the servers know the new hold's, and can read which releases await it.
func (a *Authority) tieReleases() error {
	return a.locked(func(c *trust.Cluster) error {
		notes, err := a.readHoldsFile()
		if err != nil {
			return err
		}
		holds, err := a.SealedHolds()
		if err != nil {
			return err
		}
		var tied []*expiry.SealedHold
		for _, earlier := range holds {
			isIt := func(lifted liftedHold) bool { return lifted.ID == earlier.ID }
			if !earlier.IsReleased || !slices.ContainsFunc(notes.Lifted, isIt) {
				continue
			}
			release := &expiry.SealedHold{ID: earlier.ID, Revised: earlier.Revised.Add(time.Second), IsReleased: true}
			release.AwaitFile(c)
			release.Sign(c, a.key)
			tied = append(tied, release)
		}
		return a.addSealed(tied...)
	})
}

// dropReleasesOfOtherBranches is for an authority that has given up a branch. The caller has locked the folder.
//
// No server would ever take a release that awaits a file of that branch, so this folder must not go by it either.
// To sign it again would be unsafe, since that file may have had the hold that replaced it. The next expiry brings the hold back.
func (a *Authority) dropReleasesOfOtherBranches(c *trust.Cluster) error {
	holds, err := a.SealedHolds()
	if err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(holds), func(h *expiry.SealedHold) bool { return h.AwaitsLaterFile(c) })
	if len(kept) == len(holds) {
		return nil
	}
	if len(kept) > 0 {
		return durable.WriteFile(a.fs, a.SealedHoldsPath(), kept.Marshal())
	}
	return errors.Join(a.fs.Remove(a.SealedHoldsPath()), a.fs.SyncDir(a.dir))
}
