package search

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/search/claims"
)

// eventTime returns when a hit says that it happened, or else when it was sealed.
func eventTime(h *Hit) time.Time {
	if claim, _ := claims.Read(h.Data, h.Time); !claim.Time.IsZero() {
		return claim.Time
	}
	return h.Time
}

// EachByEvent is Each in the order of eventTime. Hits with the same time keep the order of their hosts and numbers.
// A host's hits can be in any such order, so they are sorted in memory, a part at a time, and the parts are merged.
func (o *Outcome) EachByEvent(ctx context.Context, scratch string, each func(*Hit) error) error {
	dir, err := os.MkdirTemp(scratch, "sorting")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s := &sorter{dir: dir, room: sortedAtOnce}
	if err := o.Each(ctx, scratch, s.add); err != nil {
		return err
	}
	return s.each(ctx, each)
}

type sorter struct {
	dir  string
	room int // bytes

	held    []placedHit
	size    int
	strands []strand
}

func (s *sorter) add(h *Hit) error {
	held := placedHit{Hit: *h, at: eventTime(h)}
	held.Data = bytes.Clone(h.Data)
	s.held = append(s.held, held)
	s.size += len(h.Data) + len(h.Source) + len(h.Sender) + hitOverhead
	if s.size < s.room {
		return nil
	}
	return s.spill()
}

func (s *sorter) spill() error {
	if len(s.held) == 0 {
		return nil
	}
	part := &hitsFile{path: filepath.Join(s.dir, fmt.Sprint(len(s.strands))), key: newScratchKey()}
	err := s.eachHeld(part.write)
	_, closing := part.finish()
	s.strands = append(s.strands, strand{path: part.path, key: part.key})
	s.held, s.size = nil, 0
	return cmp.Or(err, closing)
}

func (s *sorter) eachHeld(each func(*Hit) error) error {
	slices.SortFunc(s.held, func(a, b placedHit) int { return a.compare(&b) })
	for i := range s.held {
		if err := each(&s.held[i].Hit); err != nil {
			return err
		}
	}
	return nil
}

func (s *sorter) each(ctx context.Context, each func(*Hit) error) error {
	if len(s.strands) == 0 {
		return s.eachHeld(func(h *Hit) error { return cmp.Or(context.Cause(ctx), each(h)) })
	}
	if err := s.spill(); err != nil {
		return err
	}
	return mergeAll(ctx, s.dir, s.strands, eventTime, each)
}
