package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A host makes well-formed, chained records. The store checks no signature,
// so they have none, and millions can be made in a second.
type host struct {
	stream chain.Stream
	hint   Hint
	random *rand.ChaCha8
	epoch  uint32
	now    int64
	last   chain.SignedHeader
}

func newHost(n int) *host {
	h := &host{stream: chain.Stream{Host: fmt.Sprint("host-", n/2), Life: uint32(1 + n%2)}, now: 1_800_000_000e6}
	h.random = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)})
	h.last.FirstSeq = 1
	return h
}

// begin opens an epoch, after skipping some.
func (h *host) begin(skip uint32) Record {
	h.epoch += 1 + skip
	h.now += 1000
	c := &chain.Checkpoint{Enrollment: trust.Enrollment{Host: h.stream.Host, Life: h.stream.Life},
		Epoch: h.epoch, Time: h.now, FirstSeq: h.last.NextSeq(), PrevBatch: h.last.Fingerprint}
	h.random.Read(c.Commitment[:])
	h.last = chain.SignedHeader{Header: chain.Header{Checkpoint: c.Hash(), FirstSeq: c.FirstSeq}, Fingerprint: c.Hash()}
	return Record{Stream: h.stream, Epoch: h.epoch, Received: h.now, Checkpoint: c}
}

// share returns the next share, of a batch of so many units.
func (h *host) share(units int) Record {
	s := chain.Share{Data: make([]byte, units*disperse.Unit/disperse.Needed)}
	s.Header = chain.Header{Checkpoint: h.last.Checkpoint, Index: h.last.Index + 1, FirstSeq: h.last.NextSeq(), Count: 3,
		MinTime: h.now + 500, MaxTime: h.now + 1000, Size: uint32(units * disperse.Unit), Prev: h.last.Fingerprint}
	h.now += 1000
	h.random.Read(s.Root[:])
	h.random.Read(s.Signature[:])
	h.random.Read(s.Data)
	s.Fingerprint = s.Sum()
	h.last = s.SignedHeader
	return Record{Stream: h.stream, Epoch: h.epoch, Received: h.now, Share: s}
}

// epochs returns n whole epochs of so many shares.
func (h *host) epochs(n, shares int) (records []Record) {
	for range n {
		records = append(records, h.begin(0))
		for range shares {
			records = append(records, h.share(8))
		}
	}
	return records
}

// A model is what a store should hold, by hash.
type model map[chain.Hash]Record

func spanOf(r Record) chain.Span {
	if r.Checkpoint != nil {
		return r.Checkpoint.Span()
	}
	return r.Share.Span()
}

func (m model) add(records ...Record) {
	for _, r := range records {
		m[spanOf(r).Tip] = r
	}
}

func (m model) of(st chain.Stream, epochs chain.Range) (records []Record) {
	var tips []chain.Hash
	for tip, r := range m {
		if r.Stream == st && epochs.Has(r.Epoch) {
			tips = append(tips, tip)
		}
	}
	slices.SortFunc(tips, func(a, b chain.Hash) int {
		return cmp.Or(cmp.Compare(m[a].Epoch, m[b].Epoch), cmp.Compare(m[a].Share.Index, m[b].Share.Index), bytes.Compare(a[:], b[:]))
	})
	for _, tip := range tips {
		records = append(records, m[tip])
	}
	return records
}

func (m model) streams() []chain.Stream {
	all := map[chain.Stream]bool{}
	for _, r := range m {
		all[r.Stream] = true
	}
	return slices.SortedFunc(maps.Keys(all), chain.Stream.Compare)
}

func (m model) outlines(st chain.Stream, epochs chain.Range) (all []chain.Outline) {
	for _, r := range m.of(st, epochs) {
		if len(all) == 0 || all[len(all)-1].Epoch != r.Epoch {
			all = append(all, chain.Outline{Epoch: r.Epoch})
		}
		o := &all[len(all)-1]
		o.Add(spanOf(r))
		o.Received = max(o.Received, r.Received)
	}
	return all
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string, o Options) *Store {
	t.Helper()
	awaitForkedChildren(dir)
	s, err := Open(dir, o)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	prepareToSort(t, s)
	return s
}

// prepareToSort gets the memory of a store that is to rewrite several logs together, as its background would.
func prepareToSort(t testing.TB, s *Store) {
	if s.opts.manual && s.opts.LogsAtOnce > 1 {
		for range 1 + rewritesAtOnce*s.opts.LogsAtOnce {
			must(t, s.prepareScratch())
		}
	}
}

// awaitForkedChildren waits for the files of a store that has just been closed. When another test starts a program,
// the child has all files of this process open for a moment, and a start would take them for copies under way.
// The limit is for a file that the test itself keeps open.
func awaitForkedChildren(dir string) {
	deadline := time.Now().Add(time.Second)
	for _, folder := range []string{logDir, segmentDir} {
		files, _ := os.ReadDir(filepath.Join(dir, folder)) // a new store has none
		for _, f := range files {
			for f.Type().IsRegular() && durable.IsBeingWritten(durable.OS, filepath.Join(dir, folder, f.Name())) && time.Now().Before(deadline) {
				time.Sleep(time.Millisecond)
			}
		}
	}
}

// settle rewrites all that has been appended.
func settle(t testing.TB, s *Store) {
	t.Helper()
	must(t, s.turn())
	must(t, s.rewriteLogs())
}

// readBack returns what Read gives, and fails on anything that is out of
// order, given twice, or not exactly a record of known.
func readBack(t testing.TB, s *Store, known model, st chain.Stream, epochs chain.Range) model {
	t.Helper()
	got, last := model{}, chain.Position{}
	must(t, s.Read(st, epochs, chain.Everything, true, func(b Block) error {
		var records []Record
		if b.Checkpoint {
			c, err := chain.ParseCheckpoint(b.Bytes)
			must(t, err)
			records = append(records, Record{Checkpoint: c})
		} else {
			shares, err := chain.ParseRun(nil, b.Bytes)
			must(t, err)
			for _, share := range shares {
				records = append(records, Record{Share: share})
			}
		}
		for _, r := range records {
			tip, at := spanOf(r).Tip, chain.Position{Epoch: b.Epoch, Index: r.Share.Index}
			want, ok := known[tip]
			if _, twice := got[tip]; twice || !ok || at.Compare(last) < 0 || want.Stream != st || want.Epoch != b.Epoch ||
				want.Share.SignedHeader != r.Share.SignedHeader || !bytes.Equal(want.Share.Data, r.Share.Data) ||
				b.Checkpoint && *want.Checkpoint != *r.Checkpoint {
				t.Fatalf("%v %v: wrong record (known %v, twice %v, after %v)", st, at, ok, twice, last)
			}
			got[tip], last = want, at
		}
		return nil
	}))
	return got
}

func outlines(t testing.TB, s *Store, st chain.Stream, epochs chain.Range) (all []chain.Outline) {
	t.Helper()
	must(t, s.Outlines(st, epochs, func(o chain.Outline) error {
		all = append(all, o)
		return nil
	}))
	return all
}

// check fails unless s holds exactly m.
func (m model) check(t testing.TB, s *Store) {
	t.Helper()
	for _, st := range m.streams() {
		m.checkRange(t, s, st, chain.Everything)
		m.checkStretches(t, s, st)
		if want := m.of(st, chain.Everything); s.Last(st) != want[len(want)-1].Epoch {
			t.Fatalf("%v: last epoch %d, want %d", st, s.Last(st), want[len(want)-1].Epoch)
		}
	}
}

func (m model) checkRange(t testing.TB, s *Store, st chain.Stream, epochs chain.Range) {
	t.Helper()
	if got, want := len(readBack(t, s, m, st, epochs)), len(m.of(st, epochs)); got != want {
		t.Fatalf("%v %v: read %d records, want %d", st, epochs, got, want)
	}
	if got, want := outlines(t, s, st, epochs), m.outlines(st, epochs); !reflect.DeepEqual(got, want) {
		t.Fatalf("%v %v: outlines differ:\n got %v\nwant %v", st, epochs, got, want)
	}
}

func database(s *Store) *pebble.DB {
	db, _ := s.catalogue.Database()
	return db
}
