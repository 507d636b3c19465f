package authority

import (
	"errors"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Joining shows what a file that joins two branches would be.
type Joining struct {
	Ours, Theirs, Joined *trust.Cluster
}

// TakeIn makes the current cluster file include others that this authority signed and has
// forgotten, as after a restore from an old backup (R34). It returns the file that is
// current afterwards. It takes in all of them, or none.
//
// If one file includes all the others, that one is kept and nothing is signed. Otherwise
// TakeIn joins the branches one after the other, and keeps the result unless confirm returns
// an error. The authority then begins no life until it has taken them in after all.
// serversHave is as in trust.Join.
func (a *Authority) TakeIn(files []*trust.Cluster, serversHave trust.ShortDigest, confirm func([]Joining) error) (result *trust.Cluster, err error) {
	err = a.locked(func(ours *trust.Cluster) error {
		known, err := withFiles(ours, files)
		if err != nil {
			return err
		}
		if err := a.changeStanding(func(s *standing) { s.noteShown(ours, known.All()) }); err != nil {
			return err
		}
		if err := a.checkPurgesNothingQuietlyHeld(ours, known); err != nil {
			return err
		}
		result, err = a.joinAll(known, serversHave, confirm)
		if err != nil {
			return err
		}
		if result != ours {
			for _, file := range known.All() {
				if err := a.notePurges(file.Purges); err != nil {
					return err
				}
			}
			if err := a.writeCluster(result, roomForJoin(known)); err != nil {
				return err
			}
		}
		if err := a.dropReleasesOfOtherBranches(result); err != nil {
			return err
		}
		return a.changeStanding(func(s *standing) { s.NeedsJoin = false })
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

// withFiles returns the newest file of each branch. It checks that our authority has signed them.
func withFiles(ours *trust.Cluster, files []*trust.Cluster) (trust.Known, error) {
	known := trust.Known{Own: ours}
	for _, file := range files {
		shown, err := known.Parse(file.Marshal())
		if errors.Is(err, trust.ErrNotNewer) {
			continue
		}
		if err != nil {
			return trust.Known{}, err
		}
		known = known.With(shown)
	}
	return known, nil
}

// joinAll signs each join before it asks, since the next one names its digest. None of them leaves memory before that.
func (a *Authority) joinAll(known trust.Known, serversHave trust.ShortDigest, confirm func([]Joining) error) (*trust.Cluster, error) {
	current := known.Own
	if len(known.Others) == 0 {
		return current, nil
	}
	var joinings []Joining
	for _, theirs := range known.Others {
		joined, err := trust.Join(current, theirs, serversHave)
		if err == nil {
			err = joined.Sign(a.key)
		}
		if err != nil {
			return nil, fmt.Errorf("joining version %d (%s): %w", theirs.Version, theirs.Digest().Short(), err)
		}
		joinings = append(joinings, Joining{Ours: current, Theirs: theirs, Joined: joined})
		current = joined
	}
	return current, confirm(joinings)
}

// roomForJoin returns the size that those who have the largest of the branches will read.
func roomForJoin(known trust.Known) (room int) {
	for _, file := range known.All() {
		room = max(room, file.SizeLimit())
	}
	return room
}
