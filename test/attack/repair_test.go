package attack

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// fetch asks one server, with a fresh grant, for the parts of a whole stream.
func (s *site) fetch(t *testing.T, server int, stream chain.Stream, parts wire.Contents, each func(wire.Frame) error) {
	t.Helper()
	client := wire.NewClientOn(s.office, s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	check(t, client.Ask(patient(t), server, &wire.Fetch{Stream: stream, Epochs: chain.Everything, Indexes: chain.Everything, Want: parts}, each))
}

func (s *site) checkpoints(t *testing.T, server int, stream chain.Stream) (all []*chain.Checkpoint) {
	t.Helper()
	s.fetch(t, server, stream, wire.Checkpoints, func(f wire.Frame) error {
		var held wire.HeldCheckpoint
		check(t, f.Decode(&held))
		c, err := chain.ParseCheckpoint(held.Checkpoint)
		all = append(all, c)
		return err
	})
	return all
}

func (s *site) shares(t *testing.T, server int, stream chain.Stream) (all []chain.Share) {
	t.Helper()
	s.fetch(t, server, stream, wire.Headers|wire.Data, func(f wire.Frame) (err error) {
		var held wire.HeldRun
		check(t, f.Decode(&held))
		all, err = chain.ParseRun(all, bytes.Clone(held.Run))
		return err
	})
	return all
}

// holds returns the sequence number after the last that a server holds.
func (s *site) holds(t *testing.T, server int, stream chain.Stream) (next uint64) {
	for _, share := range s.shares(t, server, stream) {
		next = max(next, share.NextSeq())
	}
	return next
}

// holdsExactly checks that a server has its true share of all that h wrote, with
// the true signatures, and nothing else.
func (s *site) holdsExactly(t *testing.T, server int, h *host) {
	t.Helper()
	var got, want []string
	for _, c := range s.checkpoints(t, server, h.Stream()) {
		got = append(got, string(c.Append(nil)))
	}
	for _, share := range s.shares(t, server, h.Stream()) {
		got = append(got, string(append(share.Append(nil), share.Data...)))
	}
	for _, p := range h.parts {
		if p.batch == nil {
			want = append(want, string(p.checkpoint.Append(nil)))
		} else {
			want = append(want, string(append(p.batch.Append(nil), p.batch.Codeword.Share(server)...)))
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("server %d holds %d checkpoints and shares of %v, which are not exactly the %d true ones", server, len(got), h.Stream(), len(want))
	}
}

// Three liars and the bare four honest holders are all that an empty server has
// to learn from. It gets ready, with the truth, and then leaves its peers alone (R15, R16).
func TestLiarsCannotSpoilRepair(t *testing.T) {
	t.Parallel()
	spoil := rewriting(func(e *hostile.Epoch) {
		for i := range e.Shares {
			e.Shares[i].Signature[0]++
		}
		for _, c := range e.Checkpoints {
			c.Signature[0]++
		}
	})
	var told atomic.Uint32
	special := map[string]*hostile.Story{
		"signatures": spoil, "silent": {Manner: hostile.Always(hostile.Silent)},
		"junk-shares": onlyFetches(hostile.Babble), "slow-shares": onlyFetches(hostile.Slow), "endless-shares": onlyFetches(hostile.Repeat),
		// It claims a rival for a part of each epoch, and then never supplies it.
		"hog": {Manner: onlyFetches(hostile.Silent).Manner, Epoch: func(e *hostile.Epoch) {
			e.Invent(1)
			e.Drop(chain.Range{First: 2, Last: chain.MaxEpochBatches})
		}},
		"ever-new": rewriting(func(e *hostile.Epoch) {
			for range told.Add(1) % 64 {
				e.Extend()
			}
		}),
	}
	special["ever-new"].Fickle = true
	for _, hows := range [][disperse.Liars]string{
		{"edit", "edit", "edit"}, {"invent", "invent", "invent"}, {"drop", "truncate", "reorder"}, {"garbage", "slow", "silent"},
		{"signatures", "ever-new", "ever-new"}, {"junk-shares", "slow-shares", "endless-shares"}, {"hog", "hog", "hog"},
	} {
		t.Run(fmt.Sprint(hows), func(t *testing.T) {
			t.Parallel()
			s := ownSite(t, accomplices)
			h := s.host("refill")
			s.stop(laggards)
			h.to = accomplices | holders
			h.usual(t)
			for i, how := range hows {
				story := special[how]
				if story == nil {
					story = s.named(t, how, i)
				}
				s.tellPeers(servers(i), anyHost, story)
			}
			var fetches atomic.Int64
			s.tellPeers(holders, anyHost, &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
				if q == wire.KindFetch {
					fetches.Add(1)
				}
				return hostile.Prompt
			}})
			s.start(t, laggards)
			s.waitReady(t, laggards)
			for i := range laggards.All() {
				s.holdsExactly(t, i, h)
			}
			last, since := fetches.Load(), time.Now()
			eventually(t, "repair has stopped fetching from honest servers", func() bool {
				if n := fetches.Load(); n != last {
					last, since = n, time.Now()
				}
				return time.Since(since) > 3*time.Second
			})
			s.waitReady(t, everyone&^accomplices)
		})
	}
}

// The liars answer at once and the honest holders late, so the pass begins with the liars
// and one other. The stream has more pages than a server tries before it gives up (R24).
func TestLiarsThatAnswerFirstCannotSpoilALongRefill(t *testing.T) {
	t.Parallel()
	s := ownSite(t, accomplices)
	h := s.host("long")
	s.stop(laggards)
	h.to = accomplices | holders
	for range 4 * catchup.PageEpochs {
		h.begin()
		h.batch(1, chain.Turn)
	}
	h.save(t)
	for i := range accomplices.All() {
		s.tellPeers(servers(i), anyHost, s.named(t, "edit", i))
	}
	late := slices.Collect(holders.All())[1:]
	s.tellPeers(servers(late...), anyHost, &hostile.Story{Honest: true, Delay: 300 * time.Millisecond})

	wiped := slices.Collect(laggards.All())[0]
	s.start(t, servers(wiped))
	s.waitReady(t, servers(wiped))
	s.holdsExactly(t, wiped, h)
}

// A batch that only liars hold, or whose shares are not one codeword, is signed
// and can never be repaired. That must not keep anyone behind, nor a rebuild incomplete.
func TestLiarsCannotKeepAServerBehind(t *testing.T) {
	t.Parallel()
	s := ownSite(t, accomplices)
	h := s.host("unsaved")
	h.epoch(t, 1, chain.More)
	h.save(t)
	s.vouch(everyone, h.name())
	h.to = accomplices
	h.batch(perBatch, chain.More)
	h.save(t)
	s.wipe(t, 9)
	s.waitReady(t, everyone)
	s.investigator(t).rebuild(t, whole(h)).is(t, "open; valid 1-5; open-end 6-")

	s.tellPeers(everyone, twoFaced(t, s).victim.name(), nil)
	s.wipe(t, 9)
	s.waitReady(t, everyone)
}

// A server that has lost its disk, or part of it, is the third fault beside two
// liars. It must not sign for a rival of what it had acknowledged, neither before
// it has that back nor after (R16).
func TestForgetfulServerRefusesRivals(t *testing.T) {
	underBothRules(t, testForgetfulServerRefusesRivals)
}

func testForgetfulServerRefusesRivals(t *testing.T, r rules) {
	t.Parallel()
	const index = 2
	liars, forgetful := servers(0, 1), servers(index)
	for _, loss := range []string{"wiped", "rolled back"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			s := r.ownSite(t, liars)
			old := filepath.Join(t.TempDir(), "old")
			h := s.host("amnesia")
			h.epoch(t, 1, chain.More)
			h.save(t)
			s.stop(forgetful | laggards)
			check(t, os.CopyFS(old, os.DirFS(s.data(index))))
			s.start(t, forgetful)
			h.to = everyone &^ laggards
			rivalBatch, rivalEpoch := h.clone(t), h.clone(t)
			forgotten := h.batch(perBatch, chain.More)
			h.save(t)

			s.isBeforeTheSwitch.Store(false) // the thief may still leave the mark out
			s.stop(forgetful)
			check(t, os.RemoveAll(s.data(index)))
			if loss == "rolled back" {
				check(t, os.Rename(old, s.data(index)))
			}
			s.tellPeers(liars, anyHost, denyAll)
			var repairing atomic.Bool
			s.tellPeers(everyone&^liars, anyHost, &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
				if q == wire.KindFetch && !repairing.Load() {
					return hostile.HangUp
				}
				return hostile.Prompt
			}})
			s.start(t, laggards|forgetful)
			rivalBatch.to, rivalEpoch.to = forgetful, forgetful
			rivals := []*part{rivalBatch.batch(perBatch, chain.More), rivalEpoch.begin()}
			refusesRivals := func(when string) {
				for i, thief := range []*host{rivalBatch, rivalEpoch} {
					thief.sent = len(thief.parts) - 1
					if thief.offer(t); rivals[i].acked != 0 {
						t.Fatalf("%s, it acknowledged rival %d for a saved position", when, i)
					}
				}
			}
			hasItBack := func() bool {
				isForgotten := func(share chain.Share) bool { return share.Fingerprint == forgotten.hash() }
				return slices.ContainsFunc(s.shares(t, index, h.Stream()), isForgotten)
			}
			refusesRivals("while it catches up")

			// A server that has tried and failed is ready too (R24).
			s.waitReady(t, forgetful)
			refusesRivals("once it has failed to fetch the batch")
			if hasItBack() {
				t.Fatal("the test has not held repair back")
			}

			repairing.Store(true)
			eventually(t, "it has the batch back", hasItBack)
			s.waitReady(t, forgetful)
			refusesRivals("once it has the batch back")
		})
	}
}

// Liars who ask for repair without end, or never read the answers, and a host
// that floods, cost the other hosts no write (R17).
func TestGreedDoesNotStopWrites(t *testing.T) {
	t.Parallel()
	s := ownSite(t, accomplices)
	bulk := s.host("bulk")
	bulk.says = func(uint64) string { return string(make([]byte, 100<<10)) }
	bulk.epoch(t, 8, chain.More)
	bulk.save(t)
	fetch := &wire.Fetch{Stream: bulk.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints | wire.Headers | wire.Data}
	everything := &wire.AskParts{Parts: []wire.Part{fetch}}

	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	var asked, flooded atomic.Int64
	harass := func(server int, me *wire.Credentials, count *atomic.Int64, first, again wire.Message, read bool) {
		for ctx.Err() == nil {
			conn, _, err := wire.Dial(ctx, s.Cluster, server, me)
			if err != nil {
				time.Sleep(50 * time.Millisecond)
				continue
			}
			cancel := context.AfterFunc(ctx, func() { conn.Close() })
			if read {
				wg.Go(func() {
					for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
					}
				})
			}
			for err = conn.Send(first); err == nil; err = conn.Send(again) {
				count.Add(1)
			}
			cancel()
			conn.Close()
		}
	}
	// The liars give no receipts, so every honest server is needed for every save.
	for i := range (everyone &^ accomplices).All() {
		liar, flood := wire.AsServer(s.Servers[i%disperse.Liars].Link()), wire.AsEmitter(bulk.Key, bulk.Enrollment)
		share := offers.Batches(0, wire.Urgent, i, bulk.at(1, 1).batch)
		checkpoint := offers.Checkpoint(0, wire.Live, bulk.at(1, 0).checkpoint)
		for _, read := range []bool{true, false} {
			wg.Go(func() { harass(i, liar, &asked, everything, everything, read) })
			wg.Go(func() { harass(i, flood, &flooded, checkpoint, share, read) })
		}
	}
	eventually(t, "the greed is under way", func() bool { return asked.Load() > 100 && flooded.Load() > 100 })

	dir, key := s.enroll(t, "modest")
	s.tell(accomplices, key, down)
	w := s.writer(t, dir)
	for seq := uint64(1); seq <= 10; seq++ {
		w.save(t, seq, seq)
	}
	check(t, w.close(patient(t)))
	s.investigator(t).rebuild(t, hostIn(dir)).is(t, "intact; valid 1-10")
}
