// Package setup takes a host's folder from empty to enrolled, and there again once its life cannot go on.
//
// It deletes nothing. What an ended life leaves may be evidence, may hold entries for a salvage,
// and can still be saved if it turns out that only its spool's disk was away.
package setup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/machine"
)

const (
	// EndFile is in a host's folder while that holds a life which cannot go on.
	EndFile = "ended.json"
	// earlierFolder has a folder for each ended life, beside the keys and beside the spool's files.
	earlierFolder = "earlier"
)

// Why a folder holds no host that can write.
var (
	ErrNoKeys      = errors.New("this host has no keys yet")
	ErrNotEnrolled = errors.New("this host is not enrolled yet")
	ErrDamaged     = errors.New("this host's keys are damaged")
)

// lifeFiles are those of one life. The credential is moved first, so that no emitter starts on the rest.
var lifeFiles = []string{identity.CredentialFile, batching.ReceiptsFile, identity.RequestFile, identity.TreeFile, identity.KeysFile}

// Load returns the host in dir. With ErrNotEnrolled it returns the host too.
func Load(dir string) (*identity.Identity, error) {
	lacks := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	if lacks(identity.KeysFile) && lacks(identity.CredentialFile) {
		return nil, ErrNoKeys
	}
	id, err := identity.Load(dir)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return nil, err // wrong rights, or a failing disk: that may pass
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the keys or the enrollment in %s cannot be used", ErrDamaged, dir)
	}
	switch {
	case id.Role != identity.Host:
		return nil, id.Expect(identity.Host)
	case lacks(identity.TreeFile):
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, filepath.Join(dir, identity.TreeFile))
	case id.Enrollment == nil:
		return id, ErrNotEnrolled
	}
	return id, nil
}

// An End says why the life in a folder cannot go on.
type End struct {
	Reason string    `json:"reason"`
	Time   time.Time `json:"time"`
	Spool  string    `json:"spool,omitzero"` // empty for the usual one, which moves with the folder
}

// NoteEnd stores an end, unless the folder has one. It returns the one that stands.
func NoteEnd(dir, spool, reason string) (*End, error) {
	if earlier, err := ReadEnd(dir); earlier != nil || err != nil {
		return earlier, err
	}
	end := &End{Reason: reason, Time: time.Now().UTC()}
	if spool != "" {
		var err error
		if end.Spool, err = filepath.Abs(spool); err != nil {
			return nil, err
		}
	}
	file, err := json.Marshal(end)
	if err != nil {
		return nil, err
	}
	return end, durable.WriteFile(durable.OS, filepath.Join(dir, EndFile), append(file, '\n'))
}

// ReadEnd returns nil if the folder has no end. One that is damaged counts as none, since the emitter will note it again.
func ReadEnd(dir string) (*End, error) {
	file, err := durable.ReadFile(durable.OS, filepath.Join(dir, EndFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	end := new(End)
	if err != nil || json.Unmarshal(file, end) != nil {
		return nil, err
	}
	return end, nil
}

// ForgetEnd is for a life that goes on after all.
func ForgetEnd(dir string) error {
	err := os.Remove(filepath.Join(dir, EndFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return durable.OS.SyncDir(dir)
}

// CheckIdle fails while an emitter uses the keys in dir.
func CheckIdle(dir string) error {
	lock, err := machine.Real{}.LockFile(filepath.Join(dir, identity.TreeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return lock.Close()
}

// SetAside moves the files of an ended life out of the way, and returns where its keys and its spool now are.
//
// They stay inside their folders, since either may be a mount point. The end is moved
// last and gives the new folders their name, so after a crash the same call finishes the job.
func (e *End) SetAside(dir string) (keys, spool string, err error) {
	name := filepath.Join(earlierFolder, e.Time.Format("20060102T150405.000000Z"))
	spoolDir := e.Spool
	if spoolDir == "" {
		spoolDir = filepath.Join(dir, "spool")
	}
	if err := durable.OS.MkdirAll(spoolDir); err != nil {
		return "", "", err
	}
	lock, err := durable.OS.Lock(spoolDir)
	if err != nil {
		return "", "", err
	}
	defer lock.Close()
	entries, err := os.ReadDir(spoolDir)
	if err != nil {
		return "", "", err
	}
	var spoolFiles []string
	for _, entry := range slices.DeleteFunc(entries, fs.DirEntry.IsDir) {
		spoolFiles = append(spoolFiles, entry.Name())
	}

	keys, spool = filepath.Join(dir, name), filepath.Join(spoolDir, name)
	if err := move(dir, keys, lifeFiles...); err != nil {
		return "", "", err
	}
	if err := move(spoolDir, spool, spoolFiles...); err != nil {
		return "", "", err
	}
	return keys, spool, move(dir, keys, EndFile)
}

// move passes over the files that are not there.
func move(from, to string, names ...string) error {
	if err := durable.OS.MkdirAll(to); err != nil {
		return err
	}
	for _, name := range names {
		err := os.Rename(filepath.Join(from, name), filepath.Join(to, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(durable.OS.SyncDir(to), durable.OS.SyncDir(from))
}
