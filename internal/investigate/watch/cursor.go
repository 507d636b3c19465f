package watch

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// A Cursor keeps a watcher's trails in a folder, so that its next run tells of the time in between.
// The file is replaced whole. A crash therefore leaves an earlier one, which repeats events and skips none.
type Cursor struct {
	io.Closer // lets go of the folder
	watcher   *Watcher
	disk      durable.FS
	path      string
}

const (
	cursorName   = "watch.json"
	cursorFormat = 1
)

type cursorFile struct {
	Format    int          `json:"format"`
	Authority string       `json:"authority"`
	Since     time.Time    `json:"since"` // where a life begins that is not named
	Lives     []cursorLife `json:"lives"`
}

type cursorLife struct {
	Host     string        `json:"host"`
	Life     uint32        `json:"life"`
	Next     uint32        `json:"next"`
	Told     []cursorEpoch `json:"told,omitempty"`
	OldEpoch uint32        `json:"old_epoch,omitzero"`
	OldIndex uint32        `json:"old_index,omitzero"`
	Unread   []chain.Range `json:"unread,omitempty"`
}

// A cursorEpoch is still to be read, and has had an event already.
type cursorEpoch struct {
	Epoch      uint32 `json:"epoch"`
	IsTroubled bool   `json:"troubled,omitzero"`
	LastPart   []byte `json:"last_part,omitempty"` // if its end has been told
}

// OpenCursor comes before the first look. It saves a new cursor at once, so that "now" stays the same after a kill.
func (w *Watcher) OpenCursor(disk durable.FS, dir string) (*Cursor, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := disk.Lock(dir)
	if err != nil {
		return nil, err
	}
	c := &Cursor{Closer: lock, watcher: w, disk: disk, path: filepath.Join(dir, cursorName)}
	err = c.load()
	if errors.Is(err, fs.ErrNotExist) {
		err = c.Save()
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cursor) authority() string { return c.watcher.client.Cluster().Authority.String() }

func (c *Cursor) load() error {
	encoded, err := durable.ReadFile(c.disk, c.path)
	if err != nil {
		return err
	}
	var file cursorFile
	err = json.Unmarshal(encoded, &file)
	if err != nil || file.Format != cursorFormat || file.Since.IsZero() || slices.ContainsFunc(file.Lives, cursorLife.isMalformed) {
		return fmt.Errorf("%s is damaged, or is no cursor of this release: remove it, and run 'shardwitness audit --since' for the time without a watcher", c.path)
	}
	if file.Authority != c.authority() {
		return fmt.Errorf("%s is of another cluster: use another folder", c.path)
	}
	w := c.watcher
	w.hasLooked = true
	if file.Since.Before(w.since) { // a clock that was ahead must hide nothing
		w.since, w.listedAt = file.Since, file.Since
	}
	for _, l := range file.Lives {
		t := newTrail(chain.Stream{Host: l.Host, Life: l.Life}, chain.Position{Epoch: l.OldEpoch, Index: l.OldIndex})
		t.next, t.unread = l.Next, l.Unread
		for _, told := range l.Told {
			facts := t.factsOf(told.Epoch)
			facts.isTroubled = told.IsTroubled
			copy(facts.lastPart[:], told.LastPart)
		}
		w.trails[t.stream] = t
	}
	return nil
}

func (l cursorLife) isMalformed() bool {
	var below uint32
	for _, r := range l.Unread {
		if r.First <= below || r.Last < r.First {
			return true
		}
		below = r.Last
	}
	return l.Next <= below
}

// Save is for when all events that the watcher has returned are written.
func (c *Cursor) Save() error {
	file := cursorFile{Format: cursorFormat, Authority: c.authority(), Since: c.watcher.listedAt.UTC()}
	for stream, t := range c.watcher.trails {
		l := cursorLife{Host: stream.Host, Life: stream.Life, Next: t.next, OldEpoch: t.old.Epoch, OldIndex: t.old.Index, Unread: t.unread}
		for epoch, facts := range t.known {
			told := cursorEpoch{Epoch: epoch, IsTroubled: facts.isTroubled}
			if facts.lastPart != (chain.Hash{}) && !facts.restart.isPending() {
				told.LastPart = facts.lastPart[:]
			}
			if told.IsTroubled || told.LastPart != nil {
				l.Told = append(l.Told, told)
			}
		}
		file.Lives = append(file.Lives, l)
	}
	encoded, err := json.Marshal(file)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(c.disk, c.path, append(encoded, '\n')); err != nil {
		return fmt.Errorf("cannot keep the cursor: %w", err)
	}
	return nil
}
