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
// No program can give a file the time of change that it once had. So the authority notes that of
// its register whenever it writes one, and a register with another time is a copy. Only an image of
// the whole disk escapes that.
//
// A restored authority begins no life until it has taken in the cluster files and the enrollments that
// it has missed. It may sign all else at once, since a breach must be answered: a join mends a
// forgetful cluster file (R34), but nothing mends a number that is given out twice.

// StandingFile says whether the folder is as the authority has left it.
const StandingFile = "standing.json"

// A standing is what that file holds.
type standing struct {
	// RegisterStamp is zero while the register is being replaced, so that a crash does not look like a restore.
	RegisterStamp int64 `json:"register_stamp"`
	NeedsJoin     bool  `json:"needs_join,omitzero"`
	NeedsRecall   bool  `json:"needs_recall,omitzero"`
	// Shown has the files that were given to a join, and that the cluster file did not include then.
	Shown []trust.Digest `json:"shown,omitempty"`
}

// noteShown adds some files to Shown, and drops those that c includes.
func (s *standing) noteShown(c *trust.Cluster, files []*trust.Cluster) {
	for _, file := range files {
		if !slices.Contains(s.Shown, file.Digest()) {
			s.Shown = append(s.Shown, file.Digest())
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

// checkMayBeginLives says what a restored authority has yet to do, if anything.
func (s standing) checkMayBeginLives(c *trust.Cluster) error {
	for _, file := range s.Shown {
		if !c.Includes(file) {
			return fmt.Errorf("this authority begins no life before 'shardwitness join' has taken in the cluster file %s, which it was shown. "+
				"If that file is to be given up, run 'shardwitness recall --nothing-missed'", file.Short())
		}
	}
	switch {
	case s.NeedsJoin:
		return errNeedsJoin
	case s.NeedsRecall:
		return errNeedsRecall
	}
	return nil
}

// ConfirmNothingMissed takes the operator's word that the folder has all that the authority has ever signed.
func (a *Authority) ConfirmNothingMissed() error {
	return a.locked(func(*trust.Cluster) error {
		return a.changeStanding(func(s *standing) { *s = standing{} })
	})
}

// readStanding takes a file that is missing or damaged for a sign of a restore.
func (a *Authority) readStanding() (standing, error) {
	stamp, err := a.registerStamp()
	if err != nil {
		return standing{}, err
	}
	file, err := durable.ReadFile(a.fs, filepath.Join(a.dir, StandingFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return standing{}, err
	}
	var s standing
	isSound := json.Unmarshal(file, &s) == nil
	if !isSound || s.RegisterStamp != stamp && s.RegisterStamp != 0 {
		return standing{RegisterStamp: stamp, NeedsJoin: true, NeedsRecall: true}, nil
	}
	return s, nil
}

// changeStanding writes the standing as change leaves it, for the register that is there now.
func (a *Authority) changeStanding(change func(*standing)) error {
	s, err := a.readStanding()
	if err != nil {
		return err
	}
	change(&s)
	return a.stampRegister(s)
}

// replaceRegister writes the register, and leaves the authority with the given standing.
func (a *Authority) replaceRegister(file []byte, s standing) error {
	s.RegisterStamp = 0
	if err := a.writeStanding(s); err != nil {
		return err
	}
	if err := durable.WriteFile(a.fs, filepath.Join(a.dir, RegisterFile), file); err != nil {
		return err
	}
	return a.stampRegister(s)
}

func (a *Authority) stampRegister(s standing) (err error) {
	s.RegisterStamp, err = a.registerStamp()
	if err != nil {
		return err
	}
	return a.writeStanding(s)
}

// registerStamp is zero if the register is lost, which whoever reads that will report.
func (a *Authority) registerStamp() (int64, error) {
	info, err := a.fs.Stat(filepath.Join(a.dir, RegisterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return info.Stamp, err
}

func (a *Authority) writeStanding(s standing) error {
	file, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return durable.WriteFile(a.fs, filepath.Join(a.dir, StandingFile), append(file, '\n'))
}
