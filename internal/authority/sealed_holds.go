package authority

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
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

// This file makes what the servers get of quiet holds (R33). See [expiry.SealedHold].

// SealedHoldsFile has all sealed holds that this folder knows. An operator publishes it as it is.
const SealedHoldsFile = "sealed-holds"

// termsPaddedTo keeps their length from showing which host's name they have.
const termsPaddedTo = 1024

// SealedHoldsPath returns the name of that file.
func (a *Authority) SealedHoldsPath() string { return filepath.Join(a.dir, SealedHoldsFile) }

// SealedHolds returns what that file holds.
func (a *Authority) SealedHolds() (expiry.SealedHolds, error) {
	file, err := durable.ReadFile(a.fs, a.SealedHoldsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	c, err := a.Cluster()
	if err != nil {
		return nil, err
	}
	holds, err := expiry.ParseSealedHolds(c, file)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, and may have a quiet hold: restore it from its backup, or copy it from a server's data folder", a.SealedHoldsPath())
	}
	return holds, nil
}

// addSealed takes in signed holds. The caller has locked the folder.
func (a *Authority) addSealed(more ...*expiry.SealedHold) error {
	holds, err := a.SealedHolds()
	if err != nil || !slices.ContainsFunc(more, holds.Lacks) {
		return err
	}
	for _, hold := range more {
		holds = holds.With(hold)
	}
	if len(holds) > expiry.MaxSealedHolds {
		return fmt.Errorf("a cluster has at most %d quiet holds: place this one without --quiet", expiry.MaxSealedHolds)
	}
	return durable.WriteFile(a.fs, a.SealedHoldsPath(), holds.Marshal())
}

// termsCipher takes the authority's key, so a backup of any age can open what a later one has sealed.
func (a *Authority) termsCipher() (cipher.AEAD, error) {
	mac := hmac.New(sha256.New, a.key.Seed())
	mac.Write([]byte("shardwitness/2 terms of a hold\x00"))
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// newSealed returns a sealed hold that is yet to be signed.
func (a *Authority) newSealed(h trust.Hold, cutsUpTo time.Time) (*expiry.SealedHold, error) {
	aead, err := a.termsCipher()
	if err != nil {
		return nil, err
	}
	terms, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	terms = append(terms, bytes.Repeat([]byte(" "), termsPaddedTo-len(terms)%termsPaddedTo)...)
	sealed := &expiry.SealedHold{Terms: aead.Seal(nil, nil, terms, nil), CutsUpTo: cutsUpTo, StopsOthers: true}
	rand.Read(sealed.ID[:])
	return sealed, nil
}

// revise says in a sealed hold which purges it covers and which it lets pass. It then
// signs the hold so that it outranks what it was, even if the clock has been set back.
func (a *Authority) revise(c *trust.Cluster, hold openedHold, now time.Time) error {
	sealed := hold.sealed
	if !sealed.StopsOthers {
		// An earlier release has sealed it. The signings from before the hold stay contested by their dates.
		signings, err := a.signings()
		if err != nil {
			return err
		}
		for _, signing := range signings {
			sealed.PassCuts(signing.Date, signing.ClusterFile)
		}
		sealed.StopsOthers = true
	}

	times := []time.Time{wholeSeconds(now), sealed.Revised.Add(time.Second)}
	sealed.Purges = nil
	for _, order := range c.Purges {
		if !hold.terms.Covers(order.Host) {
			sealed.PassPurge(order)
		} else if order.FromEpoch != trust.Suspended {
			sealed.Purges = append(sealed.Purges, order.Enrollment)
			times = append(times, wholeSeconds(order.Ordered)) // a server of an earlier release suspends no later order
		}
	}
	if len(sealed.Orders()) > expiry.MaxOrders {
		return fmt.Errorf("a quiet hold can name at most %d orders: place %s without --quiet", expiry.MaxOrders, hold.terms.Name)
	}
	sealed.Revised = slices.MaxFunc(times, time.Time.Compare)
	sealed.Sign(c, a.key)
	return nil
}

// reviseAll makes a change to each sealed hold that is not released. The caller has locked the folder.
func (a *Authority) reviseAll(c *trust.Cluster, now time.Time, change func(openedHold)) error {
	opened, err := a.openSealed()
	if err != nil {
		return err
	}
	var revised []*expiry.SealedHold
	for _, hold := range opened {
		change(hold)
		if err := a.revise(c, hold, now); err != nil {
			return err
		}
		revised = append(revised, hold.sealed)
	}
	return a.addSealed(revised...)
}

// An openedHold is a sealed hold that is not released, with its terms.
type openedHold struct {
	sealed *expiry.SealedHold
	terms  trust.Hold
}

func (a *Authority) openSealed() ([]openedHold, error) {
	holds, err := a.SealedHolds()
	if err != nil {
		return nil, err
	}
	aead, err := a.termsCipher()
	if err != nil {
		return nil, err
	}
	var opened []openedHold
	for _, sealed := range holds {
		if sealed.IsReleased {
			continue
		}
		hold := openedHold{sealed: sealed}
		terms, err := aead.Open(nil, nil, sealed.Terms, nil)
		if err == nil {
			err = json.Unmarshal(terms, &hold.terms)
		}
		if err != nil {
			return nil, fmt.Errorf("a hold in %s cannot be opened: %w", a.SealedHoldsPath(), err)
		}
		opened = append(opened, hold)
	}
	return opened, nil
}

// sealAgainstSignedOrders seals a hold that is placed already, so that nothing more can be signed against it.
func (a *Authority) sealAgainstSignedOrders(h trust.Hold, now time.Time) (sealed *expiry.SealedHold, err error) {
	err = a.locked(func(c *trust.Cluster) error {
		cutsUpTo, err := a.latestPossibleCutDate(c, now)
		if err != nil {
			return err
		}
		sealed, err = a.newSealed(h, cutsUpTo)
		if err != nil {
			return err
		}
		if err := a.precedeReleases(sealed); err != nil {
			return err
		}
		if err := a.revise(c, openedHold{sealed: sealed, terms: h}, now); err != nil {
			return err
		}
		return a.addSealed(sealed)
	})
	return sealed, err
}

// latestPossibleCutDate is LatestCutDate, and allows for the cuts that a restore has made this folder forget.
func (a *Authority) latestPossibleCutDate(c *trust.Cluster, now time.Time) (time.Time, error) {
	s, err := a.readStanding()
	if err != nil {
		return time.Time{}, err
	}
	latest, err := a.LatestCutDate()
	bound := expiry.LatestDate(c, now)
	if (s.NeedsHolds || s.MayLackSignings) && bound.After(latest) {
		return bound, err
	}
	return latest, err
}

// releaseSealed releases the sealed holds whose terms isMeant picks.
func (a *Authority) releaseSealed(isMeant func(trust.Hold) bool) error {
	return a.locked(func(c *trust.Cluster) error {
		opened, err := a.openSealed()
		if err != nil {
			return err
		}
		var releases []*expiry.SealedHold
		for _, hold := range opened {
			if isMeant(hold.terms) {
				release := &expiry.SealedHold{ID: hold.sealed.ID, Revised: hold.sealed.Revised, IsReleased: true}
				if len(c.Holds) > 0 {
					release.AwaitFile(c)
				}
				release.Sign(c, a.key)
				releases = append(releases, release)
			}
		}
		return a.addSealed(releases...)
	})
}

// firstDateAfterReleases returns the earliest date of a purge that no released hold suspends on a server that lacks the release.
func (a *Authority) firstDateAfterReleases() (first time.Time, err error) {
	holds, err := a.SealedHolds()
	for _, hold := range holds {
		if hold.IsReleased && !hold.Revised.Before(first) {
			first = hold.Revised.Add(time.Second).UTC()
		}
	}
	return first, err
}

// RecallSealedHolds takes in the servers' sealed holds, and returns the quiet holds that this folder had forgotten.
// The caller has checked their signatures.
func (a *Authority) RecallSealedHolds(shown expiry.SealedHolds) (forgotten []trust.Hold, err error) {
	err = a.locked(func(c *trust.Cluster) error {
		if err := a.dropReleasesOfOtherBranches(c); err != nil {
			return err
		}
		before, err := a.readHoldNotes()
		if err != nil {
			return err
		}
		if err := a.addSealed(shown...); err != nil {
			return err
		}
		after, err := a.readHoldNotes()
		forgotten = slices.DeleteFunc(after.Quiet, func(h trust.Hold) bool { return slices.Contains(before.Quiet, h) })
		return err
	})
	return forgotten, err
}

// sealUnsealed seals any quiet hold that an earlier release has placed. The caller has locked the folder.
func (a *Authority) sealUnsealed(c *trust.Cluster, cutsUpTo, now time.Time) error {
	notes, err := a.readHoldNotes()
	if err != nil {
		return err
	}
	opened, err := a.openSealed()
	if err != nil {
		return err
	}
	var added []*expiry.SealedHold
	for _, h := range notes.Quiet {
		if slices.ContainsFunc(opened, func(hold openedHold) bool { return hold.terms == h }) {
			continue
		}
		sealed, err := a.newSealed(h, cutsUpTo)
		if err != nil {
			return err
		}
		sealed.StopsOthers = false // so that revise lets the later cuts pass that are signed already
		if err := a.revise(c, openedHold{sealed: sealed, terms: h}, now); err != nil {
			return err
		}
		added = append(added, sealed)
	}
	return a.addSealed(added...)
}

// NoteSpared writes into the sealed holds which lives a plan leaves uncut for them.
func (a *Authority) NoteSpared(plan *expiry.Plan, now time.Time) error {
	return a.locked(func(c *trust.Cluster) error {
		if err := a.sealUnsealed(c, plan.Date.Add(-time.Second), now); err != nil {
			return err
		}
		return a.reviseAll(c, now, func(hold openedHold) {
			var spared []trust.Digest
			for _, cut := range plan.Spared {
				if hold.terms.Covers(cut.Host) {
					spared = append(spared, cut.Enrollment)
				}
			}
			hold.sealed.SetSpared(spared)
		})
	})
}
