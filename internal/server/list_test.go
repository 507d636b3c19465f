//go:build slow

package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A seekingDisk takes as long over each read of a segment as a hard disk does. It stands in
// for the hundred times as many epochs that a thief would have to write to a quick one.
type seekingDisk struct{ durable.FS }

type seekingFile struct{ durable.File }

func (d seekingDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err == nil && mode == durable.Read && strings.HasSuffix(name, ".segment") {
		return seekingFile{f}, nil
	}
	return f, err
}

func (f seekingFile) ReadAt(b []byte, offset int64) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return f.File.ReadAt(b, offset)
}

// scatteredCheckpoints signs epochs without entries, each in a chapter of its own.
func scatteredCheckpoints(h *fixture.Host, firstEpoch uint32, count int) (items []any) {
	thief := clone(h)
	for i := range uint32(count) {
		thief.Tree.EraseThrough(firstEpoch + 256*i - 1)
		items = append(items, thief.Begin())
	}
	return items
}

// A peer refuses a list that has more than chain.MaxStretches for one stream, and a stolen host can put
// its scattered epochs in doubt. If that made a list unreadable, then with three servers out the other six
// would have only five witnesses each: none would be ready, and none would repair (R16, R24, R26).
func TestAThiefCannotMakeAServersListUnreadable(t *testing.T) {
	b := newBench(t)
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = seekingDisk{durable.OS}
		}
	}
	up := all[:7]
	b.start(up...)
	b.ready(up...)
	const untilRewritten = 2500 * time.Millisecond // a log is rewritten after two idle seconds
	thief := b.Enroll("thief", 1)
	l := b.dial(thief, 0)

	// The middle of these becomes one digest. One more epoch there has it read again.
	l.takes(scatteredCheckpoints(thief, 256, 800)...)
	later := scatteredCheckpoints(thief, 256*1000, 20)
	time.Sleep(2 * untilRewritten)
	l.takes(scatteredCheckpoints(thief, 256*400+1, 1)...)
	time.Sleep(untilRewritten)
	// These reach a segment during that reading, and so are put in doubt.
	l.takes(later...)

	peer := b.asPeer()
	var unreadable error
	for end := time.Now().Add(20 * time.Second); unreadable == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		peer.Ask(t.Context(), 0, &wire.AskStretches{}, func(f wire.Frame) error {
			if err := f.Decode(new(wire.Stretches)); err != nil {
				unreadable = err
			}
			return nil
		})
	}
	if unreadable == nil {
		return
	}
	t.Errorf("a peer cannot read the list of server 0: %v", unreadable)

	b.stop(6)
	b.start(6)
	time.Sleep(20 * time.Second)
	for _, i := range up[1:] {
		if state := b.servers[i].Status().State; state != chain.Ready {
			t.Errorf("20 s later server %d is %v", i, state)
		}
	}
}
