package segment

import (
	"errors"
	"io"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
)

// leastClusters is how many are worth a section of their own.
const leastClusters = 4

// A Section is all the indexes that a segment has of some neighbouring streams.
type Section struct {
	file     File
	clusters []frame.Extent // from the first that may have any
	after    *chain.Stream  // nil in the first section
	through  *chain.Stream  // nil in the last
}

// Divide returns at most n sections of about the same size, in order. Together they have each index once.
func (f File) Divide(clusters []frame.Extent, n int) ([]Section, error) {
	n = min(n, len(clusters)/leastClusters)
	sections := []Section{{file: f, clusters: clusters}}
	for i := 1; i < n; i++ {
		rest := clusters[i*len(clusters)/n:]
		first := f.Cursor(rest)
		if err := first.Next(); err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		// That stream may have begun in an earlier cluster, so it goes to the section before.
		border := new(first.Index.Stream)
		sections[len(sections)-1].through = border
		sections = append(sections, Section{file: f, clusters: rest, after: border})
	}
	return sections, nil
}

var errEndOfSection = errors.New("the index is in the next section")

// EachIndex is File.EachIndex for one section.
func (s Section) EachIndex(visit func(*Index, frame.Extent) error) error {
	if s.after != nil && s.through != nil && *s.after == *s.through {
		return nil // it lies within one stream
	}
	err := s.file.EachIndex(s.clusters, func(x *Index, at frame.Extent) error {
		switch {
		case s.after != nil && x.Stream.Compare(*s.after) <= 0:
			return nil
		case s.through != nil && x.Stream.Compare(*s.through) > 0:
			return errEndOfSection
		}
		return visit(x, at)
	})
	if err == errEndOfSection {
		return nil
	}
	return err
}
