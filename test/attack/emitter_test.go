package attack

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A writer is the real emitter, carrying one host.
type writer struct {
	*emitter.Emitter
	host  *emitter.Host
	acks  atomic.Int64 // that the emitter accepted
	close func(context.Context) error
}

func (s *site) writer(t *testing.T, dir string) *writer {
	w := new(writer)
	var err error
	w.Emitter, err = emitter.Open(t.Context(), emitter.Config{ClusterFile: s.file, Identities: []string{dir}, Machine: s.office,
		Logger: slog.New(slog.DiscardHandler), OnAck: func(emitter.Ack) { w.acks.Add(1) }})
	check(t, err)
	w.host = w.Hosts()[0]
	var once sync.Once
	w.close = func(ctx context.Context) (err error) {
		once.Do(func() { err = w.Close(ctx) })
		return err
	}
	t.Cleanup(func() { _ = w.close(t.Context()) }) // the context has ended: this only lets go
	return w
}

// write appends the entries first to last, and flushes.
func (w *writer) write(t *testing.T, first, last uint64) (mark emitter.Mark) {
	t.Helper()
	for seq := first; seq <= last; seq++ {
		var err error
		mark, err = w.host.AppendWait(patient(t), []byte(text(chain.Stream{Host: w.host.Name(), Life: 1}, seq)))
		check(t, err)
	}
	w.host.Flush()
	return mark
}

// save is write, and waits until they are saved.
func (w *writer) save(t *testing.T, first, last uint64) {
	t.Helper()
	if seq, err := w.host.Wait(patient(t), w.write(t, first, last)); err != nil || seq != last {
		t.Fatalf("saved through %d, want %d: %v", seq, last, err)
	}
}

type forgery = func(*hostile.Forger, *wire.Ack) []wire.Message

var forgeries = map[string]forgery{
	"for another root":      (*hostile.Forger).OtherRoot,
	"with another key":      (*hostile.Forger).OtherKey,
	"in the names of peers": (*hostile.Forger).InOthersNames,
	"replayed":              (*hostile.Forger).Replayed,
	"as backfill":           (*hostile.Forger).OnlyKept,
	"a false rival":         (*hostile.Forger).FalseRival,
	"a false revocation":    (*hostile.Forger).FalseRevocation,
}

// Six real receipts and any number of false ones save nothing, and stop nothing:
// when a seventh server returns, the entries are saved (R7, R11, P5).
func TestFalseReceiptsNeverCount(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	attack := func(t *testing.T, name string, liars, absent disperse.Set, lie forgery) {
		dir, key := s.enroll(t, name)
		s.vouch(absent, hostIn(dir).Host) // or six could give no receipt at all
		var lies atomic.Int64
		var away atomic.Bool
		away.Store(true)
		s.tell(absent, key, &hostile.Story{Manner: func(wire.Kind) hostile.Manner {
			if away.Load() {
				return hostile.HangUp
			}
			return hostile.Prompt
		}})
		s.tell(liars, key, &hostile.Story{Receipts: func(f *hostile.Forger, ack *wire.Ack) []wire.Message {
			defer lies.Add(1)
			return lie(f, ack)
		}})
		w := s.writer(t, dir)
		var mark emitter.Mark
		var seq uint64
		// A host that saves nothing keeps only eight offers open (R32), and one acknowledgment can cover
		// them all. So each entry waits for the answers to the last, or those might never be enough.
		for lies.Load() < 12 || w.acks.Load() < 24 {
			seq++
			mark = w.write(t, seq, seq)
			eventually(t, "six servers have acknowledged and three have lied again", func() bool {
				return w.acks.Load() >= 6*int64(seq) && lies.Load() >= 3*int64(seq)
			})
		}
		if stats := w.host.Stats(); stats.Saved > 0 {
			t.Fatalf("%d entries count as saved on six real receipts", stats.Saved)
		}
		away.Store(false)
		if saved, err := w.host.Wait(patient(t), mark); err != nil || saved != seq {
			t.Fatalf("with a seventh server back, saved through %d of %d: %v", saved, seq, err)
		}
	}
	for name, lie := range forgeries {
		run(t, name, func(t *testing.T) { attack(t, name, servers(0, 4, 7), servers(9), lie) })
	}
	run(t, "duplicated", func(t *testing.T) {
		attack(t, "duplicated", servers(0, 4, 7), servers(1, 2, 3, 9), (*hostile.Forger).Duplicated)
	})
}

// The seven honest servers are enough, whatever the other three do (R11).
func TestThreeLiarsCannotStopWrites(t *testing.T) {
	t.Parallel()
	liars := servers(1, 4, 7)
	s := sharedSite(t, accomplices)
	stories := map[string]*hostile.Story{
		"silence": {Manner: hostile.Always(hostile.Silent)},
		"noise":   {Manner: hostile.Always(hostile.Noise)},
		"babble":  {Manner: hostile.Always(hostile.Babble)},
		"one refusal for each commit": {Receipts: func(f *hostile.Forger, ack *wire.Ack) []wire.Message {
			return f.FalseRevocation(ack)[:1]
		}},
	}
	for _, how := range hostile.Hows {
		stories[how] = s.named(t, how, 1)
	}
	for name, lie := range forgeries {
		stories["only "+name] = &hostile.Story{Receipts: lie}
	}
	for name, story := range stories {
		run(t, name, func(t *testing.T) {
			dir, key := s.enroll(t, name)
			s.tell(liars, key, story)
			w := s.writer(t, dir)
			for seq := uint64(1); seq < 60; seq += 10 {
				w.save(t, seq, seq+9)
			}
			check(t, w.close(patient(t)))
			s.investigator(t).hears(liars, denyAll).rebuild(t, hostIn(dir)).is(t, "intact; valid 1-60")
		})
	}
}

// A host that comes back from an old disk holds checkpoint keys that were used
// since. It must stop, and must not spoil what was saved meanwhile (R7, R21).
func TestHostRestoredFromAnOldDisk(t *testing.T) {
	t.Parallel()
	s := sharedSite(t, accomplices)
	for name, seen := range map[string]disperse.Set{"all hold the later epoch": everyone, "three never saw it": everyone &^ laggards} {
		run(t, name, func(t *testing.T) {
			dir, key := s.enroll(t, name)
			old := filepath.Join(t.TempDir(), "old")
			s.noRepair(hostIn(dir).Host)
			w := s.writer(t, dir)
			w.save(t, 1, 10)
			check(t, w.close(patient(t)))
			check(t, os.CopyFS(old, os.DirFS(dir)))
			s.tell(everyone&^seen, key, down)
			w = s.writer(t, dir)
			w.save(t, 11, 20)
			check(t, w.close(patient(t)))
			s.tell(everyone, key, nil)

			w = s.writer(t, old)
			_, _ = w.host.Append([]byte("from the old disk")) // it may have stopped already
			w.host.Flush()
			select {
			case <-w.Failed():
			case <-patient(t).Done():
				t.Fatal("the restored host goes on")
			}
			if !strings.Contains(w.Err().Error(), "enroll") || w.host.Stats().Saved > 0 {
				t.Errorf("it saved %d entries, and says: %v", w.host.Stats().Saved, w.Err())
			}
			settled(t, s.investigator(t).rebuild(t, hostIn(dir)), "1-20")
		})
	}
}

// Neither the host's disk nor any server's holds an entry in the clear, even
// while the entry waits in the spool (P3).
func TestStolenDisksHoldNoEntries(t *testing.T) {
	t.Parallel()
	s := ownSite(t, 0)
	dir, key := s.enroll(t, "disk")
	s.tell(servers(0, 1, 2, 3), key, down)
	s.vouch(everyone, hostIn(dir).Host)
	w := s.writer(t, dir)
	w.write(t, 1, 100)
	eventually(t, "six servers hold the entries", func() bool { return s.holds(t, 9, chain.Stream{Host: hostIn(dir).Host, Life: 1}) > 100 })
	for _, folder := range []string{dir, s.dir} {
		if found, err := cluster.Search(folder, []byte("of life 1 of disk")); err != nil || len(found) > 0 {
			t.Errorf("entries are readable in %v (%v)", found, err)
		}
	}
}

// sending returns the story that follows each true receipt with other messages.
func sending(messages ...wire.Message) *hostile.Story {
	return &hostile.Story{Receipts: func(_ *hostile.Forger, ack *wire.Ack) []wire.Message {
		return append([]wire.Message{ack}, messages...)
	}}
}
