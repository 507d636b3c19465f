package tail

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/investigate/fleet"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
)

// A cursor says where each life is to be read from. Its invariant: whatever lies before that place has been
// delivered, or is older than the cursor's beginning.
//
//	a life with a mark                 from the mark, which is kept only after its lines were delivered
//	one in the census, with no mark    from the beginning, by its host's clock
//	one that is not in the census      from its first entry, whatever its host's clock says
//
// The census is the first that seven servers have completed, so it has every life that had saved anything (R18).
// Later ones only add names. A life that has a name here is asked for by that, even once the servers no longer list it.
// The file is replaced whole. A crash therefore leaves an earlier cursor, which repeats lines and skips none.
type cursor struct {
	disk durable.FS
	dir  string // empty if it is not kept
	lock io.Closer

	mu         sync.Mutex
	head       cursorHead
	known      map[chain.Stream]cursorLife
	hasChanged bool
}

const (
	cursorName   = "cursor.json"
	cursorFormat = 1
)

type cursorHead struct {
	Format    int         `json:"format"`
	Authority string      `json:"authority"`
	Hosts     []string    `json:"hosts,omitempty"`
	Slice     fleet.Slice `json:"slice,omitzero"`

	Since        time.Time `json:"since"`
	HasCensus    bool      `json:"has_census"`
	CompleteUpTo time.Time `json:"complete_up_to"` // only for the lag
	// ListedAt is a time by which every life that had saved anything since Since is named here, or has had a finding.
	ListedAt time.Time `json:"listed_at"`
}

type cursorFile struct {
	cursorHead
	Lives []cursorLife `json:"lives"`
}

type cursorLife struct {
	Host       string `json:"host"`
	Life       uint32 `json:"life"`
	IsInCensus bool   `json:"in_census,omitzero"`
	verdict.Mark
	Early takenEarly `json:"taken_early,omitzero"`
}

// openCursor saves a new cursor at once, so that "now" stays the same after a kill.
func openCursor(config *Config) (*cursor, error) {
	c := &cursor{disk: config.Disk, dir: config.CursorDir, known: map[chain.Stream]cursorLife{}}
	c.head = cursorHead{
		Format:       cursorFormat,
		Authority:    config.Investigator.Authority(),
		Hosts:        slices.Compact(slices.Sorted(slices.Values(config.Hosts))),
		Slice:        config.Slice,
		Since:        config.Since.UTC(),
		CompleteUpTo: config.Since.UTC(),
		ListedAt:     config.Since.UTC(),
	}
	if c.dir == "" {
		return c, nil
	}
	if err := c.disk.MkdirAll(c.dir); err != nil {
		return nil, err
	}
	lock, err := c.disk.Lock(c.dir)
	if err != nil {
		return nil, err
	}
	c.lock = lock

	err = c.load()
	if errors.Is(err, fs.ErrNotExist) {
		c.hasChanged = true
		err = c.save(func() error { return nil })
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cursor) path() string { return filepath.Join(c.dir, cursorName) }

// load refuses a cursor for other hosts, since its census says nothing of those.
func (c *cursor) load() error {
	encoded, err := durable.ReadFile(c.disk, c.path())
	if err != nil {
		return err
	}
	var file cursorFile
	if err := json.Unmarshal(encoded, &file); err != nil || !file.isWellFormed() {
		return fmt.Errorf("%s is damaged, or is no cursor of this release: begin a new folder, with --since before its last line", c.path())
	}
	switch {
	case file.Authority != c.head.Authority:
		return fmt.Errorf("%s is of another cluster: use another folder", c.path())
	case !slices.Equal(file.Hosts, c.head.Hosts) || file.Slice != c.head.Slice:
		return fmt.Errorf("%s follows %s: give the same, or use another folder", c.path(), file.describeHosts())
	}
	c.head = file.cursorHead
	c.head.ListedAt = cmp.Or(c.head.ListedAt, c.head.CompleteUpTo) // the first cursors lack it
	for _, l := range file.Lives {
		c.known[chain.Stream{Host: l.Host, Life: l.Life}] = l
	}
	return nil
}

func (f *cursorFile) isWellFormed() bool {
	isMalformed := func(l cursorLife) bool { return l.Life == 0 || (l.Epoch == 0) != (l.Next == 0) }
	return f.Format == cursorFormat && !f.Since.IsZero() && !slices.ContainsFunc(f.Lives, isMalformed)
}

func (h *cursorHead) describeHosts() string {
	hosts := "all hosts"
	if len(h.Hosts) > 0 {
		hosts = fmt.Sprintf("the hosts %.200q", h.Hosts)
	}
	if h.Slice.Of > 0 {
		hosts += ", slice " + h.Slice.String()
	}
	return hosts
}

// save calls secure to have the delivered lines outlast a power cut, as the cursor will. It is for one goroutine at a time.
func (c *cursor) save(secure func() error) error {
	file, isDue := c.takeChanges()
	if !isDue {
		return nil
	}
	encoded, err := json.Marshal(file)
	if err != nil {
		return err
	}
	if err := secure(); err != nil {
		return err
	}
	if err := durable.WriteFile(c.disk, c.path(), append(encoded, '\n')); err != nil {
		return fmt.Errorf("cannot keep the cursor: %w", err)
	}
	return nil
}

func (c *cursor) takeChanges() (file cursorFile, isDue bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasChanged || c.dir == "" {
		return file, false
	}
	c.hasChanged = false
	return cursorFile{cursorHead: c.head, Lives: slices.Collect(maps.Values(c.known))}, true
}

func (c *cursor) close() error {
	if c.lock == nil {
		return nil
	}
	return c.lock.Close()
}

// takeCensus notes the names of some lives.
func (c *cursor) takeCensus(lives []chain.Stream, isComplete bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, stream := range lives {
		if _, isKnown := c.known[stream]; !isKnown {
			c.known[stream] = cursorLife{Host: stream.Host, Life: stream.Life, IsInCensus: !c.head.HasCensus}
		}
	}
	c.head.HasCensus = c.head.HasCensus || isComplete
	c.hasChanged = true
}

func (c *cursor) hasCensus() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head.HasCensus
}

// startOf says where to read a life from: its mark, or if that is zero a time, or if that is zero too its first entry.
func (c *cursor) startOf(stream chain.Stream) (verdict.Mark, time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.known[stream]
	if l.IsInCensus {
		return l.Mark, c.head.Since
	}
	return l.Mark, time.Time{}
}

func (c *cursor) lives() []chain.Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.known))
}

// advance takes a chunk that has been delivered.
func (c *cursor) advance(delivered *chunk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, reached := range delivered.marks {
		l := c.known[reached.stream]
		l.Host, l.Life, l.Mark = reached.stream.Host, reached.stream.Life, reached.mark
		if l.Early.isBehind(l.Next) {
			l.Early = takenEarly{}
		}
		c.known[reached.stream] = l
		c.hasChanged = true
	}
	if delivered.completeUpTo.After(c.head.CompleteUpTo) {
		c.head.CompleteUpTo = delivered.completeUpTo.UTC()
	}
	if !delivered.listedAt.IsZero() {
		c.head.ListedAt = delivered.listedAt.UTC()
		c.hasChanged = true
	}
}

// takeEarly takes the first lines of a chunk, which have been delivered without the rest.
func (c *cursor) takeEarly(delivered []line) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range delivered {
		l := c.known[one.stream]
		l.Host, l.Life = one.stream.Host, one.stream.Life
		l.Early.add(one)
		c.known[one.stream] = l
		c.hasChanged = true
	}
}

func (c *cursor) earlyOf(stream chain.Stream) takenEarly {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.known[stream].Early
}

func (c *cursor) listedAt() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head.ListedAt
}

func (c *cursor) completeUpTo() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head.CompleteUpTo
}
