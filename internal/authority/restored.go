package authority

import (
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
// its register and its cluster file whenever it writes one, and a file with another time is a copy. Only
// an image of the whole disk escapes that, or a folder that is made anew around the keys. A join may give those away.
//
// A restored authority begins no life until it has taken in the cluster files and the enrollments that
// it has missed. It may sign all else at once, since a breach must be answered: a join mends a
// forgetful cluster file (R34), but nothing mends a number that is given out twice.

// StandingFile says whether the folder is as the authority has left it.
const StandingFile = "standing.json"

// A standing is what that file holds.
type standing struct {
	// Stamps has the times of change, by the file's name. One that is being replaced is left out, so that a
	// crash does not look like a restore. The other then still gives a backup of that state away.
	Stamps      map[string]int64 `json:"stamps"`
	NeedsJoin   bool             `json:"needs_join,omitzero"`
	NeedsRecall bool             `json:"needs_recall,omitzero"`
	// Shown has the files that were given to a join, and that the cluster file did not include then.
	Shown []trust.Digest `json:"shown,omitempty"`
}

// noteShown adds some files to Shown, and drops those that c includes.
//
// A file that the authority has signed and does not know proves a restore, also one that left no
// other sign. Lives may have been begun beside that file, so a recall is due.
func (s *standing) noteShown(c *trust.Cluster, files []*trust.Cluster) {
	for _, file := range files {
		if c.Includes(file.Digest()) || slices.Contains(s.Shown, file.Digest()) {
			continue
		}
		s.Shown = append(s.Shown, file.Digest())
		if !s.NeedsJoin {
			s.NeedsRecall = true
		}
	}
	s.Shown = slices.DeleteFunc(s.Shown, c.Includes)
}

var (
	errNeedsJoin = errors.New("this authority was restored from a backup, or copied, and begins no life before 'shardwitness join' " +
		"and 'shardwitness recall' have told it what it has missed. If the folder was only moved, run 'shardwitness recall --nothing-missed'")
	errNeedsRecall = errors.New("this authority was restored from a backup, or copied, and begins no life before 'shardwitness recall' " +
		"has told it which it has forgotten. If there is none, run 'shardwitness recall --nothing-missed'")
)

// checkMayBeginLives says what a restored authority has yet to do, if anything. The files
// that it was shown come last, since the way to give them up ends the other needs too.
func (s standing) checkMayBeginLives(c *trust.Cluster) error {
	var left []trust.ShortDigest
	for _, file := range s.Shown {
		if !c.Includes(file) {
			left = append(left, file.Short())
		}
	}
	switch {
	case s.NeedsJoin:
		return errNeedsJoin
	case s.NeedsRecall:
		return errNeedsRecall
	case len(left) > 0:
		return fmt.Errorf("this authority begins no life before 'shardwitness join' has taken in the cluster files %s, which it was shown. "+
			"If all of those are to be given up, run 'shardwitness recall --nothing-missed'", left)
	}
	return nil
}

// SeemsRestored reports whether the folder is a copy that has yet to take in what it has missed.
func (a *Authority) SeemsRestored() (bool, error) {
	s, err := a.readStanding()
	return s.NeedsJoin || s.NeedsRecall, err
}

// ConfirmNothingMissed takes the operator's word that the folder has all that the authority has ever signed.
func (a *Authority) ConfirmNothingMissed() error {
	return a.locked(func(*trust.Cluster) error {
		return a.changeStanding(func(s *standing) { *s = standing{} })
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

// outdateInterruptedStanding writes anew the one file whose time a killed command has left noted.
// A backup of that state is then known for one even if it is put back by a tool that skips unchanged files.
func (a *Authority) outdateInterruptedStanding() error {
	s, err := a.readNotedStanding()
	if err != nil || len(s.Stamps) != 1 {
		return err
	}
	name := RegisterFile
	if _, isNoted := s.Stamps[ClusterFile]; isNoted {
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

// replaceFile writes the register or the cluster file, and leaves the authority's standing as it was.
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
	for _, name := range []string{RegisterFile, ClusterFile} {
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
