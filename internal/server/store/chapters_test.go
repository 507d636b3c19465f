package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

const (
	epochsInChapter   = 1 << segment.ChapterBits
	segmentsInChapter = 4
)

// mergeFresh merges each fresh segment by itself.
func mergeFresh(t *testing.T, s *Store) {
	t.Helper()
	for _, f := range s.view.Load().segments {
		if f.generation == 0 {
			must(t, s.merge([]*file{f}, s.unpaced()))
		}
	}
}

// writeChapters fills merged segments with one host's epochs.
func writeChapters(t *testing.T, s *Store, h *host, chapters int) {
	for range chapters * segmentsInChapter {
		must(t, s.Append(h.epochs(epochsInChapter/segmentsInChapter, 1)))
		settle(t, s)
	}
	mergeFresh(t, s)
}

// reachAt walks through a life from its cut, and counts the keys and indexes that it has read.
func reachAt(t *testing.T, s *Store, h *host, date int64, holds ...trust.Hold) (reached uint32, keys, indexes int) {
	t.Helper()
	cut := s.Cut(h.stream)
	walk := expiry.NewWalk(&trust.Cluster{Holds: holds}, h.stream, cut, time.UnixMicro(date), time.UnixMicro(date).Add(90*day))
	must(t, s.Ages(h.stream, chain.Range{First: cut.FirstKept(), Last: chain.Everything.Last}, walk, func(k, i int) error {
		keys += k
		indexes += i
		return nil
	}))
	return walk.Reach().Unbroken, keys, indexes
}

func TestAgesReadsRowsOnlyAroundTheDate(t *testing.T) {
	t.Parallel()
	const chapters = 8
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	over := trust.Hold{Hosts: "*", Until: time.UnixMicro(h.now).Add(-day)}
	writeChapters(t, s, h, chapters)
	for _, holds := range [][]trust.Hold{nil, {over}} {
		reached, keys, indexes := reachAt(t, s, h, h.now-10*2000, holds...)
		if reached != h.epoch-10 || keys > chapters+segmentsInChapter+1 || indexes != 1 {
			t.Errorf("with %v it has reached epoch %d of %d, and has read %d keys and %d indexes", holds, reached, h.epoch, keys, indexes)
		}
	}
}

// The late batch closes the only hole, so the chain is whole, and nothing but its date keeps it.
func TestALateBatchInAnOldChapterIsKeptWhereverItLies(t *testing.T) {
	t.Parallel()
	const lateEpoch = epochsInChapter + 100
	for name, makeYoung := range map[string]func(*Record, *host){
		"it came today":         func(r *Record, h *host) { r.Received = h.now + day.Microseconds() },
		"it claims to be young": func(r *Record, h *host) { r.Share.MaxTime = h.now + day.Microseconds() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, h := t.TempDir(), newHost(0)
			s := open(t, dir, Options{manual: true})
			must(t, s.Append(h.epochs(lateEpoch-1, 1)))
			opening, late := h.begin(0), h.share(8)
			must(t, s.Append([]Record{opening}))

			// The batch's fingerprint covers its claim, so the chain goes on from the changed one.
			makeYoung(&late, h)
			late.Share.Fingerprint = late.Share.Sum()
			h.last = late.Share.SignedHeader
			writeChapters(t, s, h, 3)
			must(t, s.Close())
			oldCatalogue := filepath.Join(t.TempDir(), catalogueDir)
			must(t, os.CopyFS(oldCatalogue, os.DirFS(filepath.Join(dir, catalogueDir))))
			s = open(t, dir, Options{manual: true})

			wantKept := func(where string) {
				t.Helper()
				stretches, err := s.Stretches(h.stream)
				must(t, err)
				if len(stretches) != 1 || !stretches[0].Whole {
					t.Fatalf("%s the chain is not whole: %+v", where, stretches)
				}
				if reached, _, _ := reachAt(t, s, h, h.now); reached != lateEpoch-1 {
					t.Errorf("%s it has reached epoch %d, want %d", where, reached, lateEpoch-1)
				}
			}
			must(t, s.Append([]Record{late}))
			wantKept("in a log")
			settle(t, s)
			wantKept("in a fresh segment")
			mergeFresh(t, s)
			wantKept("in a merged segment")

			must(t, s.Close())
			must(t, os.RemoveAll(filepath.Join(dir, catalogueDir)))
			must(t, os.CopyFS(filepath.Join(dir, catalogueDir), os.DirFS(oldCatalogue)))
			s = open(t, dir, Options{manual: true})
			wantKept("under an older catalogue")
		})
	}
}

// A chapter's key bounds all its rows, in whichever order they were written. Repair can bring old ones last.
func TestAChaptersKeyKeepsAYoungRowThatOlderOnesFollow(t *testing.T) {
	t.Parallel()
	const youngEpoch = epochsInChapter + 100
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	must(t, s.Append(h.epochs(youngEpoch-1, 1)))
	settle(t, s)
	young := h.epochs(1, 1)
	for i := range young {
		young[i].Received = h.now + day.Microseconds()
	}
	must(t, s.Append(young))
	settle(t, s)
	writeChapters(t, s, h, 3)

	if reached, _, _ := reachAt(t, s, h, h.now); reached != youngEpoch-1 {
		t.Errorf("it has reached epoch %d, want %d", reached, youngEpoch-1)
	}
}

func TestAChaptersKeyGoesOnlyOnceAllOfItIsCut(t *testing.T) {
	t.Parallel()
	s, h := open(t, t.TempDir(), Options{manual: true}), newHost(0)
	writeChapters(t, s, h, 3)
	const kept = 2*epochsInChapter - 1
	must(t, s.AddCuts([]trust.Cut{{Host: h.stream.Host, Life: h.stream.Life, Epoch: kept, FirstSeq: 1, Date: time.UnixMicro(h.now)}}))
	must(t, s.expire())

	var chapters []uint32
	for chapter := range uint32(9) {
		dated, err := s.catalogue.LeadingChapters(h.stream, chain.Only(chapter), func(catalogue.DatedChapter) bool { return true })
		must(t, err)
		if len(dated) > 0 {
			chapters = append(chapters, chapter)
		}
	}
	if !slices.Equal(chapters, []uint32{1, 2, 3}) {
		t.Errorf("the chapters %v have keys", chapters)
	}
	if reached, _, _ := reachAt(t, s, h, h.now); reached != h.epoch {
		t.Errorf("after the cut it has reached epoch %d of %d", reached, h.epoch)
	}
}
