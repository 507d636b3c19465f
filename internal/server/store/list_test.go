package store

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
)

// Whatever Stretches returns goes to the peers as it is, and they refuse the server's whole
// list if one stream has more than chain.MaxStretches.
func TestStretchesAlwaysFitOnTheWire(t *testing.T) {
	fits := func(t *testing.T, s *Store, name chain.Stream) {
		stretches, err := s.Stretches(name)
		must(t, err)
		r := codec.NewReader(chain.AppendStretches(nil, stretches))
		if chain.ReadStretches(r); r.Done() != nil {
			t.Errorf("a peer refuses these %d stretches: %v", len(stretches), r.Done())
		}
	}
	scatter := func(h *host, count int) (records []Record) {
		for range count {
			records = append(records, h.begin(255))
		}
		return records
	}

	t.Run("new epochs come while a digest is read again", func(t *testing.T) {
		disk := &interruptingDisk{FS: durable.OS}
		s, thief := open(t, t.TempDir(), Options{FS: disk, manual: true}), newHost(0)
		first := scatter(thief, 100)
		inTheMiddle := *thief
		must(t, s.Append(append(first, scatter(thief, 100)...)))
		settle(t, s)
		must(t, s.Append([]Record{inTheMiddle.begin(7)}))
		settle(t, s)

		oldest := s.view.Load().segments[0]
		s.handles.drop(oldest)
		disk.path = s.path(oldest)
		disk.interrupt = func() {
			must(t, s.Append(scatter(thief, 20)))
			settle(t, s)
		}
		must(t, s.readUnread())
		fits(t, s, thief.stream)
	})

	t.Run("lost segments divide a chain", func(t *testing.T) {
		s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
		for _, records := range [][]Record{h.epochs(5, 1), h.epochs(1, 1), h.epochs(5, 1), h.epochs(1, 1), h.epochs(5, 1), scatter(h, 200)} {
			must(t, s.Append(records))
			settle(t, s)
		}
		for _, lost := range []int{1, 2} { // the second has moved up by then
			must(t, s.fs.Remove(s.path(s.view.Load().segments[lost])))
			look(t, s)
		}
		fits(t, s, h.stream)
	})
}
