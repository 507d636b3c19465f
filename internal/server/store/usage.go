package store

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server/store/frame"
	"github.com/shardwitness/shardwitness/internal/server/store/segment"
)

// The indexes of a full store are terabytes, so Usage reads a sample of them. A
// host that takes a hundredth of the disk is met twenty times.
const (
	usageExactUpTo = 1 << 30 // bytes of segments
	usageSamples   = 2048
)

// Usage returns about how many bytes each stream takes on this machine's disks, leaving out
// what has expired or is purged. It calls charge with the bytes that it reads.
func (s *Store) Usage(charge func(bytes int) error) (map[chain.Stream]int64, error) {
	return s.usage(usageExactUpTo, usageSamples, charge)
}

func (s *Store) usage(exactUpTo, samples int64, charge func(bytes int) error) (map[chain.Stream]int64, error) {
	u := usageCount{store: s, charge: charge, bytes: map[chain.Stream]int64{}}
	s.catchUp()
	v := s.view.Load()
	for _, log := range v.logs {
		u.addLog(log)
	}
	segments := slices.DeleteFunc(slices.Clone(v.segments), func(f *file) bool { return f.remote })
	var total int64
	for _, f := range segments {
		total += f.blockBytes()
	}
	if total > exactUpTo {
		return u.bytes, u.sample(segments, total/samples)
	}
	for _, f := range segments {
		if err := u.addSegment(f); err != nil && !errors.Is(err, errRetired) {
			return nil, err
		}
	}
	return u.bytes, nil
}

// A usageCount adds up the bytes of streams. It passes over a file that is
// replaced meanwhile, which an estimate can bear.
type usageCount struct {
	store  *Store
	charge func(bytes int) error
	bytes  map[chain.Stream]int64
}

func (u *usageCount) add(name chain.Stream, pieces []segment.Piece, weight float64) {
	kept := u.store.Shown(name, chain.Everything)
	var size int64
	for i := range pieces {
		if kept.Has(pieces[i].Epoch) {
			size += pieces[i].Size
		}
	}
	if size > 0 {
		u.bytes[name] += int64(float64(size) * weight)
	}
}

func (u *usageCount) addLog(log *file) {
	for _, st := range u.store.streams.inOrder() {
		if log.readParts(st, func(p *logPart) { u.add(st.name, p.pieces, 1) }) != nil {
			return
		}
	}
}

func (u *usageCount) addSegment(f *file) error {
	d, err := u.store.readDirectory(f, u.store.behindCommits())
	if err != nil {
		return err
	}
	for _, cluster := range d.Clusters {
		if err := u.addCluster(f, cluster, 1); err != nil {
			return err
		}
	}
	return nil
}

// sample lays the segments end to end, and looks at one place in every stride
// bytes. What it finds there stands for the whole stride.
//
// Every segment has the hosts in the same order, so places at equal distances
// could meet the same hosts each time. Steps of the golden ratio spread them.
func (u *usageCount) sample(segments []*file, stride int64) error {
	var passed int64 // bytes of the segments that were left behind
	for n := int64(0); ; n++ {
		_, within := math.Modf(float64(n) * math.Phi)
		place := n*stride + int64(within*float64(stride))
		for len(segments) > 0 && place >= passed+segments[0].blockBytes() {
			passed += segments[0].blockBytes()
			segments = segments[1:]
		}
		if len(segments) == 0 {
			return nil
		}
		if err := u.addSample(segments[0], place-passed, stride); err != nil && !errors.Is(err, errRetired) {
			return err
		}
	}
}

// addSample counts the cluster that lists the blocks around an offset.
func (u *usageCount) addSample(f *file, offset, stride int64) error {
	d, err := u.store.readDirectory(f, u.store.behindCommits())
	if err != nil {
		return err
	}
	scale := float64(f.blockBytes()) / float64(f.Size) // on a disk, the indexes stand for the blocks
	offset = int64(float64(offset) / scale)
	i := sort.Search(len(d.Clusters), func(i int) bool { return d.Clusters[i].End() > offset })
	if i == len(d.Clusters) {
		return nil // the directory itself
	}
	covered := d.Clusters[i].End()
	if i > 0 {
		covered -= d.Clusters[i-1].End()
	}
	return u.addCluster(f, d.Clusters[i], float64(stride)/(scale*float64(covered)))
}

func (u *usageCount) addCluster(f *file, cluster frame.Extent, weight float64) error {
	if err := u.charge(int(cluster.Length)); err != nil {
		return err
	}
	return u.store.layoutOf(f).EachIndex([]frame.Extent{cluster}, func(x *segment.Index, _ frame.Extent) error {
		u.add(x.Stream, x.Pieces, weight)
		return nil
	})
}

// An EpochSize says how much room an epoch takes, and where it is in its stream.
type EpochSize struct {
	Epoch    uint32
	Received int64 // when servers first got any of it
	FirstSeq uint64
	Bytes    int64
}

// EpochSizes calls each, in order, for those of the epochs that are held.
func (s *Store) EpochSizes(name chain.Stream, epochs chain.Range, each func(EpochSize) error) error {
	return s.walkPieces(name, epochs, func(pieces []piece, left *chain.Range) error {
		return s.eachTidyEpoch(name, pieces, left, func(epoch []piece) error {
			size := EpochSize{Epoch: epoch[0].Epoch, Received: epoch[0].Received, FirstSeq: epoch[0].Span.FirstSeq}
			for i := range epoch {
				size.Received = min(size.Received, epoch[i].Received)
				size.Bytes += epoch[i].Size
			}
			return each(size)
		})
	})
}
