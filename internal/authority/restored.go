package authority

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is how the authority notices that it was restored from a backup (R2).
//
// No program can give a file the time of change that it once had. So the authority notes those of
// its register, its cluster file and its holds whenever it writes one, and a file with another time is a copy. Only
// an image of the whole disk escapes that, or a folder that is made anew around the keys. A join may give those away.
//
// The invariant is that a restored authority signs nothing that depends on what it may have forgotten:
//
//   - To revoke a registrar or a relay, it looks up their keys in the cluster file. That needs a join.
//   - To begin a life, it must know every number that it has given out. That needs a recall too.
//   - To order a deletion, it must know every legal hold. A quiet one may be nowhere else, so that
//     needs a join, and then the operator's word that no hold is missing.
//
// It may sign all else at once, since a breach must be answered, and a join mends a forgetful cluster file (R34).

// StandingFile says whether the folder is as the authority has left it.
const StandingFile = "standing.json"

// A standing is what that file holds.
type standing struct {
	// Stamps has the times of change, by the file's name. One that is being replaced is left out, so that a
	// crash does not look like a restore. The other then still gives a backup of that state away.
	Stamps      map[string]int64 `json:"stamps"`
	NeedsJoin   bool             `json:"needs_join,omitzero"`
	NeedsRecall bool             `json:"needs_recall,omitzero"`
	NeedsHolds  bool             `json:"needs_holds,omitzero"`
	// MayLackSignings stays for good after a restore, since nothing tells the authority which cuts it has forgotten.
	MayLackSignings bool `json:"may_lack_signings,omitzero"`
	// Shown has the files that were given to a join, and that the cluster file did not include then.
	Shown []trust.Digest `json:"shown,omitempty"`
}

// noteShown adds some files to Shown, and drops those that c includes.
//
// A file that the authority has signed and does not know proves a restore, also one that left no
// other sign. Lives may have been begun beside that file, and quiet holds placed.
func (s *standing) noteShown(c *trust.Cluster, files []*trust.Cluster) {
	for _, file := range files {
		if c.Includes(file.Digest()) || slices.Contains(s.Shown, file.Digest()) {
			continue
		}
		s.Shown = append(s.Shown, file.Digest())
		if !s.NeedsJoin {
			s.NeedsRecall = true
			s.NeedsHolds = true
		}
	}
	s.Shown = slices.DeleteFunc(s.Shown, c.Includes)
}

var (
	errNeedsRecall = errors.New("this authority was restored from a backup, or copied, and begins no life before 'shardwitness recall' " +
		"has told it which it has forgotten. If there is none, run 'shardwitness recall --nothing-missed'")
	errNeedsHolds = errors.New("this authority was restored from a backup, or copied, and deletes nothing while it may have forgotten a quiet hold. " +
		"Place again each hold that is newer than that backup, and then run 'shardwitness recall --all-holds-placed'")
)

// errNeedsJoin takes a phrase that says what the authority refuses, such as "begins no life".
func errNeedsJoin(refusal string) error {
	return fmt.Errorf("this authority was restored from a backup, or copied, and %s before 'shardwitness join' "+
		"has told it what it has missed. If the folder was only moved, run 'shardwitness recall --nothing-missed'", refusal)
}

// checkHasTakenInShown fails while c leaves out a file that a join was given.
func (s standing) checkHasTakenInShown(c *trust.Cluster, refusal string) error {
	var left []trust.ShortDigest
	for _, file := range s.Shown {
		if !c.Includes(file) {
			left = append(left, file.Short())
		}
	}
	if len(left) == 0 {
		return nil
	}
	return fmt.Errorf("this authority %s before 'shardwitness join' has taken in the cluster files %s, which it was shown. "+
		"If all of those are to be given up, run 'shardwitness recall --nothing-missed'", refusal, left)
}

// checkMayBeginLives says what a restored authority has yet to do, if anything. The files
// that it was shown come last, since the way to give them up ends the other needs too.
func (s standing) checkMayBeginLives(c *trust.Cluster) error {
	const refusal = "begins no life"
	switch {
	case s.NeedsJoin:
		return errNeedsJoin(refusal)
	case s.NeedsRecall:
		return errNeedsRecall
	}
	return s.checkHasTakenInShown(c, refusal)
}

// checkHasJoined fails while the authority may have signed a cluster file that c does not include.
func (s standing) checkHasJoined(c *trust.Cluster, refusal string) error {
	if s.NeedsJoin {
		return errNeedsJoin(refusal)
	}
	return s.checkHasTakenInShown(c, refusal)
}

func (s standing) hasJoined(c *trust.Cluster) bool { return s.checkHasJoined(c, "") == nil }

// checkKnowsListedKeys fails while a registrar or a relay may have other keys than c lists under its name.
func (a *Authority) checkKnowsListedKeys(c *trust.Cluster) error {
	s, err := a.readStanding()
	if err != nil {
		return err
	}
	return s.checkHasJoined(c, "cannot know the keys of a registrar or a relay")
}

// outlastingAJoin wraps a change that keeps entries, so that no forgotten file can undo it.
//
// A restored authority may find the change made already, or sign the very file that it once did. A forgotten
// file that took the change back would then count as the later one. So until the join, such a change always
// begins a branch of its own, by an order that stops nothing and has a random ID. A join keeps what either branch keeps.
func (a *Authority) outlastingAJoin(change func(*trust.Cluster) error) func(*trust.Cluster) error {
	return func(next *trust.Cluster) error {
		s, err := a.readStanding()
		if err != nil {
			return err
		}
		if s.hasJoined(next) {
			return change(next)
		}
		if err := change(next); err != nil && !errors.Is(err, errUnchanged) {
			return err
		}
		next.MarkBranch(rand.Text())
		return nil
	}
}

// CheckMayDelete fails while there may be a legal hold that neither c nor this folder has.
func (a *Authority) CheckMayDelete(c *trust.Cluster) error {
	s, err := a.readStanding()
	if err != nil {
		return err
	}
	if s.NeedsHolds {
		return errNeedsHolds
	}
	return s.checkHasJoined(c, "deletes nothing")
}

// ConfirmHolds takes the operator's word that [Authority.Holds] lacks none. That
// counts only after the join, which may take a later file in which a hold is released.
func (a *Authority) ConfirmHolds() error {
	return a.locked(func(c *trust.Cluster) error {
		s, err := a.readStanding()
		if err != nil {
			return err
		}
		if err := s.checkHasJoined(c, "cannot know the published holds"); err != nil {
			return err
		}
		s.MayLackSignings = s.MayLackSignings || s.NeedsHolds
		s.NeedsHolds = false
		return a.writeStanding(s)
	})
}

// ConfirmNothingMissed takes the operator's word that the folder has all that the authority has ever signed.
//
// After a join, that is also how a branch is given up, or a recall of no life is made. The folder was then
// not merely moved, so its holds still have to be confirmed.
func (a *Authority) ConfirmNothingMissed() error {
	return a.locked(func(*trust.Cluster) error {
		return a.changeStanding(func(s *standing) {
			hasBegunJoining := !s.NeedsJoin || len(s.Shown) > 0
			*s = standing{NeedsHolds: s.NeedsHolds && hasBegunJoining, MayLackSignings: s.MayLackSignings}
		})
	})
}

// readStanding returns the standing for the files that are there now. It takes one
// that is missing or damaged for a sign of a restore.
func (a *Authority) readStanding() (standing, error) {
	stamps, err := a.readStamps()
	if err != nil {
		return standing{}, err
	}
	s, err := a.readNotedStanding()
	if err != nil {
		return standing{}, err
	}
	if len(s.Stamps) == 0 || hasOtherStamp(stamps, s.Stamps) {
		s = standing{NeedsJoin: true, NeedsRecall: true}
	}
	s.NeedsHolds = s.NeedsHolds || s.NeedsJoin
	s.Stamps = stamps
	return s, nil
}

// readNotedStanding returns the standing as it was written. It has no stamps if it is missing or damaged.
func (a *Authority) readNotedStanding() (standing, error) {
	file, err := durable.ReadFile(a.fs, filepath.Join(a.dir, StandingFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return standing{}, err
	}
	var s standing
	if json.Unmarshal(file, &s) != nil {
		return standing{}, nil
	}
	return s, nil
}

// outdateInterruptedStanding writes anew the register or the cluster file, if a killed command has left the time of only that one noted.
// A backup of that state is then known for one even if it is put back by a tool that skips unchanged files.
func (a *Authority) outdateInterruptedStanding() error {
	s, err := a.readNotedStanding()
	if err != nil {
		return err
	}
	_, hasRegister := s.Stamps[RegisterFile]
	_, hasCluster := s.Stamps[ClusterFile]
	if hasRegister == hasCluster {
		return nil
	}
	name := RegisterFile
	if hasCluster {
		name = ClusterFile
	}
	file, err := durable.ReadFile(a.fs, filepath.Join(a.dir, name))
	if err != nil {
		return nil // a lost register must not keep a breach from being answered
	}
	return a.replaceFile(name, file)
}

func hasOtherStamp(found, noted map[string]int64) bool {
	for name, stamp := range noted {
		if found[name] != stamp {
			return true
		}
	}
	return false
}

// changeStanding writes the standing as change leaves it.
func (a *Authority) changeStanding(change func(*standing)) error {
	s, err := a.readStanding()
	if err != nil {
		return err
	}
	change(&s)
	return a.stampFiles(s)
}

// replaceFile writes one of the files whose times are noted, and leaves the authority's standing as it was.
func (a *Authority) replaceFile(name string, file []byte) error {
	s, err := a.readStanding()
	if err != nil {
		return err
	}
	delete(s.Stamps, name)
	if err := a.writeStanding(s); err != nil {
		return err
	}
	if err := durable.WriteFile(a.fs, filepath.Join(a.dir, name), file); err != nil {
		return err
	}
	return a.stampFiles(s)
}

func (a *Authority) stampFiles(s standing) (err error) {
	s.Stamps, err = a.readStamps()
	if err != nil {
		return err
	}
	return a.writeStanding(s)
}

// readStamps has zero for a file that is lost, which whoever reads that will report.
func (a *Authority) readStamps() (map[string]int64, error) {
	stamps := map[string]int64{}
	for _, name := range []string{RegisterFile, ClusterFile, HoldsFile} {
		info, err := a.fs.Stat(filepath.Join(a.dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		stamps[name] = info.Stamp
	}
	return stamps, nil
}

func (a *Authority) writeStanding(s standing) error {
	file, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return durable.WriteFile(a.fs, filepath.Join(a.dir, StandingFile), append(file, '\n'))
}
