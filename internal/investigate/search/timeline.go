package search

import (
	"bufio"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A strand is a file of hits that are in their order: those of one host, or of several that have been merged.
type strand struct {
	path     string
	key      scratchKey
	backlogs []span
	host     string // what its hits' host is to be called, unless that is empty
}

func (h *hostResult) strand() strand {
	return strand{path: h.hitsPath, key: h.hitsKey, backlogs: h.Backlogs, host: h.Host}
}

// Each passes on all hits, in the order of their times. Each host's stay in the order of
// their numbers, also if its clock has gone back. Scratch is a folder for passing files.
func (o *Outcome) Each(ctx context.Context, scratch string, each func(*Hit) error) error {
	var strands []strand
	for _, host := range o.hosts {
		if host.Hits > 0 {
			strands = append(strands, host.strand())
		}
	}
	return mergeAll(ctx, scratch, strands, sealedTime, each)
}

func sealedTime(h *Hit) time.Time { return h.Time }

// mergeAll merges any number of strands by the time that timeOf gives each hit.
func mergeAll(ctx context.Context, scratch string, strands []strand, timeOf func(*Hit) time.Time, each func(*Hit) error) error {
	if len(strands) <= mergedAtOnce {
		return merge(ctx, strands, timeOf, each)
	}

	dir, err := os.MkdirTemp(scratch, "merging")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	for made := 0; len(strands) > mergedAtOnce; made++ {
		count := min(mergedAtOnce, len(strands)-mergedAtOnce+1)
		merged := &hitsFile{path: filepath.Join(dir, fmt.Sprint(made)), key: newScratchKey()}
		err := merge(ctx, strands[:count], timeOf, merged.write)
		_, closing := merged.finish()
		if err := cmp.Or(err, closing); err != nil {
			return err
		}
		strands = append(strands[count:], strand{path: merged.path, key: merged.key})
	}
	return merge(ctx, strands, timeOf, each)
}

func merge(ctx context.Context, strands []strand, timeOf func(*Hit) time.Time, each func(*Hit) error) error {
	var open readers
	for _, s := range strands {
		file, err := os.Open(s.path)
		if err != nil {
			return err
		}
		defer file.Close()
		hits, err := s.key.reader(file)
		if err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		r := &hitsReader{in: bufio.NewReaderSize(hits, fileBuffer), backlogs: s.backlogs, host: s.host, timeOf: timeOf}
		if err := r.next(); err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		open = append(open, r)
	}
	heap.Init(&open)
	for len(open) > 0 && ctx.Err() == nil {
		if err := each(&open[0].hit.Hit); err != nil {
			return err
		}
		switch err := open[0].next(); {
		case errors.Is(err, io.EOF):
			heap.Pop(&open)
		case err != nil:
			return err
		default:
			heap.Fix(&open, 0)
		}
	}
	return context.Cause(ctx)
}

// A placedHit has the time by which it is ordered.
type placedHit struct {
	Hit
	at time.Time
}

func (a *placedHit) compare(b *placedHit) int {
	if byTime := a.at.Compare(b.at); byTime != 0 {
		return byTime
	}
	return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Life, b.Life), cmp.Compare(a.Seq, b.Seq))
}

// readers are a heap, with the earliest hit on top.
type readers []*hitsReader

func (r readers) Len() int      { return len(r) }
func (r readers) Swap(i, j int) { r[i], r[j] = r[j], r[i] }
func (r *readers) Push(x any)   { *r = append(*r, x.(*hitsReader)) }

func (r readers) Less(i, j int) bool { return r[i].hit.compare(&r[j].hit) < 0 }

func (r *readers) Pop() any {
	last := (*r)[len(*r)-1]
	*r = slices.Delete(*r, len(*r)-1, len(*r))
	return last
}
