package store

import (
	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/catalogue"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// This file reads one segment's indexes into the catalogue. Making a lost catalogue again is that for
// every segment in turn, so a large one is divided among the cores by its streams. No two cores then
// touch the same holdings, and each stream still gets its pieces in order.

// A listing is what was learnt from a segment's indexes.
type listing struct {
	info     segment.Info
	changed  version
	verified version
	streams  []listedStream
}

// A listedStream is a stream's holdings without and with a segment.
type listedStream struct {
	*stream
	without, with *chain.Holdings
	epochs        chain.Range // of the segment
}

// A listedSection is the same for the streams that one core has read.
type listedSection struct {
	info        segment.Info
	streams     []listedStream
	rows        *catalogue.Listing
	endOfBlocks int64
}

// list writes a segment's rows and its contents. If the segment's records are
// new to the account, it also works out the streams' holdings with them. The
// caller holds the catalogue's lock.
func (s *Store) list(f *file, addsRecords bool, cores int) (*listing, error) {
	l := listing{verified: neverVerified}
	if stat, err := s.fs.Stat(s.path(f)); err == nil {
		l.changed = versionOf(stat) // otherwise the first check looks at the file again
	}
	d, err := s.findIndexes(f, s.unpaced())
	if err != nil {
		return nil, err
	}
	sections, err := s.layoutOf(f).Divide(d.Clusters, cores)
	if err != nil {
		return nil, err
	}
	listed := make([]listedSection, len(sections))
	var rows []*catalogue.Listing
	var reading errgroup.Group
	for i, section := range sections {
		listed[i].rows = s.catalogue.List(f.id, f.tier())
		defer listed[i].rows.Close()
		rows = append(rows, listed[i].rows)
		reading.Go(func() error { return s.listSection(&listed[i], section, addsRecords) })
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}

	var endOfBlocks int64
	for _, section := range listed {
		l.info.Join(section.info)
		l.streams = append(l.streams, section.streams...)
		endOfBlocks = max(endOfBlocks, section.endOfBlocks)
	}
	l.info.Size, l.info.RemoteSize, l.info.Since = d.Size, d.RemoteSize, d.Since
	if f.isMoved() && d.Salvaged {
		l.info.RemoteSize = endOfBlocks // all that the indexes need of the object: see usableBytes
	}
	return &l, s.catalogue.Finish(rows)
}

func (s *Store) listSection(l *listedSection, section segment.Section, addsRecords bool) error {
	err := section.EachIndex(func(x *segment.Index, at frame.Extent) error {
		for i := range x.Pieces {
			l.endOfBlocks = max(l.endOfBlocks, x.Pieces[i].Extents[0].End())
		}
		m, st := x.Summary(), s.streams.ensure(x.Stream)
		l.info.Join(segment.Info{Pieces: uint64(len(x.Pieces)), Written: m.Written, Oldest: m.Oldest, Newest: m.Newest})
		raise(&st.last, m.Bounds().Last)
		if addsRecords {
			s.addIndex(l, st, x, m.Bounds())
		}
		return l.rows.Add(x.Stream, &m, at)
	})
	if err != nil {
		return err
	}
	return l.rows.Commit()
}

// addIndex relies on a segment having each stream's indexes together.
func (s *Store) addIndex(l *listedSection, st *stream, x *segment.Index, epochs chain.Range) {
	if n := len(l.streams); n == 0 || l.streams[n-1].stream != st {
		s.account.mu.RLock()
		without := st.account.holdings
		s.account.mu.RUnlock()
		l.streams = append(l.streams, listedStream{st, without, cloneOf(without), epochs})
	}
	listed := &l.streams[len(l.streams)-1]
	listed.epochs = listed.epochs.Hull(epochs)
	unpurged := s.lastUnpurged(st.name)
	for i := range x.Pieces {
		if p := &x.Pieces[i]; p.Epoch <= unpurged {
			listed.with.Add(p.Epoch, &p.Span)
		}
	}
}
