package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// asTwin gives a checkpoint to a second enrollment of its life's number.
func asTwin(r Record) Record {
	r.Checkpoint.Enrollment.Root = trust.Key{1}
	return r
}

func purgingTheTwin(name chain.Stream) *trust.Cluster {
	twin := trust.Enrollment{Host: name.Host, Life: name.Life, Root: trust.Key{1}}
	return &trust.Cluster{Purges: []trust.Purge{{Host: name.Host, Life: name.Life, Enrollment: twin.Digest(), FromEpoch: 1}}}
}

// waysToFreePurged are the works that delete purged epochs from segments.
var waysToFreePurged = map[string]func(*Store) error{
	"punching": (*Store).freePurged,
	"merging":  func(s *Store) error { return s.merge(s.view.Load().segments, s.unpaced()) },
}

// The order stays in the cluster file for ever, so every start has to find out anew whose the stream is.
func TestAPurgeOfATwinSparesASegmentThatAStartCouldNotRead(t *testing.T) {
	t.Parallel()
	for way, free := range waysToFreePurged {
		for _, indexes := range []string{"with enrollments", "of the first kind"} {
			t.Run(way+", "+indexes, func(t *testing.T) {
				dir, h, m := t.TempDir(), newHost(0), model{}
				s, records := open(t, dir, Options{manual: true}), h.epochs(20, 20)
				m.add(records...)
				must(t, s.Append(records))
				settle(t, s)
				if indexes == "of the first kind" {
					s = withIndexesOfTheFirstKind(t, s)
				}
				disk := &badInodeDisk{durable.OS, s.path(s.view.Load().segments[0]), syscall.EIO}
				must(t, s.Close())

				s = open(t, dir, Options{FS: disk, manual: true, Policy: purgingTheTwin(h.stream)})
				look(t, s)
				must(t, s.freePurged())
				disk.path = ""
				look(t, s)
				must(t, free(s))
				look(t, s)
				m.check(t, s)
			})
		}
	}
}

func TestAPurgeOfATwinSparesALogThatAStartCouldNotRead(t *testing.T) {
	t.Parallel()
	for _, index := range []string{"saved", "lost"} {
		t.Run("its index is "+index, func(t *testing.T) {
			dir, h, m := t.TempDir(), newHost(0), model{}
			s, records := open(t, dir, Options{manual: true}), h.epochs(1, 20)
			m.add(records...)
			must(t, errors.Join(s.Append(records), s.Close()))
			log := s.view.Load().logs[0]
			if index == "lost" {
				must(t, os.Remove(s.pathOf(log, logIndexExt)))
			}

			disk := &stretchDisk{FS: durable.OS, path: s.path(log), failing: true}
			s = open(t, dir, Options{FS: disk, manual: true, Policy: purgingTheTwin(h.stream)})
			disk.failing = false
			must(t, s.rewriteLogs())
			look(t, s)
			m.check(t, s)
		})
	}
}

// Repair brings both enrollments to a new disk, in any order. The smallest segment, which is punched
// first, has only shares.
func TestAPurgeOfATwinSparesAHolderBetweenTheTwinsEpochs(t *testing.T) {
	t.Parallel()
	for way, free := range waysToFreePurged {
		t.Run(way, func(t *testing.T) {
			dir, h, m := t.TempDir(), newHost(0), model{}
			s := open(t, dir, Options{manual: true})
			oldest := asTwin(h.begin(0))
			records := h.epochs(20, 20)
			lastShare := h.share(800)
			newest := asTwin(h.begin(0))
			m.add(records...)
			m.add(lastShare)
			for _, commit := range [][]Record{{oldest, lastShare, newest}, records} {
				must(t, s.Append(commit))
				settle(t, s)
			}
			must(t, s.Close())

			s = open(t, dir, Options{manual: true, Policy: purgingTheTwin(h.stream)})
			must(t, free(s))
			m.checkRange(t, s, h.stream, chain.Range{First: oldest.Epoch + 1, Last: newest.Epoch - 1})
		})
	}
}

// waysToDropShares take a store whose only records are some shares in its log.
var waysToDropShares = map[string]func(r *rack, order *trust.Cluster){
	"rewriting the log": func(r *rack, order *trust.Cluster) {
		r.store.SetPolicy(order)
		settle(r, r.store)
	},
	"punching and merging": func(r *rack, order *trust.Cluster) {
		settle(r, r.store)
		r.store.SetPolicy(order)
		must(r, r.store.freePurged())
		must(r, r.store.merge(r.store.view.Load().segments, r.store.unpaced()))
	},
	"taking back a stray": func(r *rack, order *trust.Cluster) {
		settle(r, r.store)
		must(r, r.store.dealSegments())
		f := r.store.view.Load().segments[0]
		must(r, errors.Join(r.store.Close(), os.Remove(r.store.path(f))))
		zeroEnd(r.T, r.objects(0)[0]) // or else it would be indexed where it lies
		r.options.Policy = order
		r.restart()
		r.tend()
		r.expectObjects(0, 0, 0)
	},
}

func TestAPurgeOfATwinSparesSharesWhoseCheckpointIsAway(t *testing.T) {
	t.Parallel()
	for way, drop := range waysToDropShares {
		for _, holdsTwin := range []bool{false, true} {
			t.Run(fmt.Sprint(way, ", twin ", holdsTwin), func(t *testing.T) {
				r := newRack(t)
				records := r.host.epochs(1, 100)
				r.model.add(records...)
				must(t, r.store.Append(records[1:]))
				if holdsTwin {
					twin := asTwin(newHost(0).begin(0))
					r.model.add(twin)
					must(t, r.store.Append([]Record{twin}))
				}
				drop(r, purgingTheTwin(r.host.stream))

				r.store.NoteEnrollment(&records[0].Checkpoint.Enrollment)
				must(t, r.store.Append(records[:1]))
				held := readBack(t, r.store, r.model, r.host.stream, chain.Everything)
				for _, record := range records {
					if _, isHeld := held[spanOf(record).Tip]; !isHeld {
						t.Fatalf("batch %d has been deleted", record.Share.Index)
					}
				}
			})
		}
	}
}

func TestAPurgeDeletesSharesWhoseCheckpointIsInAnotherSegment(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
		for half := range slices.Chunk(h.epochs(1, 99), 50) {
			must(t, s.Append(half))
			settle(t, s)
		}
		s.SetPolicy(purging(h.stream, 1))
		for _, i := range order {
			must(t, s.merge(s.view.Load().segments[i:i+1], s.unpaced()))
			if left := s.view.Load().segments[i].Pieces; left > 0 {
				t.Errorf("in the order %v, segment %d keeps %d pieces", order, i, left)
			}
		}
	}
}

// A purge only hides until all peers have been heard. That must not keep the store from finding out whose the stream is.
func TestAPurgeThatOnlyHidesSparesAHolderWhoseCheckpointComesAfterTheStart(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"taken back", "put back", "read at last"} {
		t.Run(way, func(t *testing.T) {
			dir, h := t.TempDir(), newHost(0)
			disk := &badInodeDisk{durable.OS, "", syscall.EIO}
			options := Options{FS: disk, manual: true, Policy: purgingTheTwin(h.stream), UnerasedPurges: map[chain.Stream]bool{h.stream: true}}
			s, records := open(t, dir, options), h.epochs(1, 20)
			s.NoteEnrollment(&records[0].Checkpoint.Enrollment)
			for _, commit := range [][]Record{records[:10], records[10:]} {
				must(t, s.Append(commit))
				settle(t, s)
			}
			first := s.path(s.view.Load().segments[0])
			sound, err := os.ReadFile(first)
			must(t, errors.Join(err, s.freePurged(), s.Close()))

			switch way {
			case "taken back":
				must(t, os.WriteFile(first, make([]byte, len(sound)), 0o600))
				s = open(t, dir, options)
				must(t, errors.Join(s.mendSegments(s.unpaced()), s.Close(), os.WriteFile(first, sound, 0o600)))
				s = open(t, dir, options)
				must(t, s.importer.retryKeptFiles())
			case "put back":
				must(t, os.Remove(first))
				s = open(t, dir, options)
				must(t, errors.Join(s.freePurged(), os.WriteFile(first, sound, 0o600)))
			case "read at last":
				disk.path = first
				s = open(t, dir, options)
				look(t, s)
				must(t, s.freePurged())
				disk.path = ""
			}
			look(t, s)
			must(t, s.freePurged())
			if shown := s.Shown(h.stream, chain.Everything); shown.Last != chain.Everything.Last {
				t.Errorf("the purge of a twin hides all of the holder after epoch %d", shown.Last)
			}
		})
	}
}
