// Package lost finds the saved entries that a server lacks and that repair will not bring (R24).
//
// Repair assumes that four peers hold whatever was saved, and takes anything else for never saved. After
// more than three disks are lost, that is wrong. This package checks the assumption by the proof that a
// rebuild uses: a host's later header says that what lies before it was saved (R35). No server can forge that.
package lost

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server/repair"
	"github.com/shardwitness/shardwitness/internal/server/store"
)

// Config describes a Search.
type Config struct {
	Store    *store.Store
	Repairer *repair.Repairer
	Cluster  func() *trust.Cluster
	// PayForLookUp returns when live writes can spare the time for one read of a stream's indexes.
	PayForLookUp func(chain.Stream)
	// IsClosed reports whether a life can save nothing more.
	IsClosed func(*trust.Enrollment) bool
	// MayAwait reports whether anything may be awaited of a missing object.
	MayAwait func() bool
	// Explain is shown what seems lost, and reports whether it has given the store a cut that covers any of it.
	Explain func([]Hole) bool
	FS      durable.FS
	Data    string // the data folder
	Logger  *slog.Logger
}

// A Hole is a run of entries that the server lacks, and whose beginning was saved.
type Hole struct {
	Stream      chain.Stream
	First, Last uint64
}

// toTheEnd is the Last of a hole that has all the rest of its life.
const toTheEnd = math.MaxUint64

func (h Hole) String() string {
	if h.Last == toTheEnd {
		return fmt.Sprintf("%v:%d-end", h.Stream, h.First)
	}
	return fmt.Sprintf("%v:%d-%d", h.Stream, h.First, h.Last)
}

func (h Hole) covers(other Hole) bool { return h.First <= other.First && other.Last <= h.Last }

// Findings are the result of one pass through all streams.
type Findings struct {
	// LevelAt is a time before which the server holds all that was saved, apart from Lost and the
	// accepted losses. It is zero if none is known.
	LevelAt time.Time
	Lost    []Hole

	round expiry.Token
}

// A Search goes through all streams, again and again.
type Search struct {
	config   Config
	findings atomic.Pointer[Findings]
	// cannotFetch says that there is a stream in unfetched.
	cannotFetch atomic.Bool

	// The rest belongs to Run.
	round   expiry.Token // repair's, as of the last pass
	levelAt time.Time    // likewise
	broken  map[chain.Stream]*brokenStream
	tails   map[chain.Stream]suspect
	proofs  [disperse.Servers]map[catchup.ThinEnd]proof

	unfetched       chain.Stream // see unfetched.go
	nextUnfetchedAt time.Time    // when such a stream is looked for again

	awaited       []Hole    // see awaited.go
	nextAwaitedAt time.Time // when those are looked for again
	nextSpentAt   time.Time // see dropSpentAcceptances

	listed     []Hole // in the file for the operator
	hasListed  bool
	complaints rate.Sometimes
}

// A brokenStream is one that is not a single chain from its cut on.
type brokenStream struct {
	stretches []chain.Stretch // from which the rest was worked out; nil if they could not be read
	firstKept uint32
	// clusterVersion is of the file whose purges were allowed for.
	clusterVersion uint32
	holes          []suspect
	// hasOpenHole says that there is also one that nothing proves saved yet.
	hasOpenHole bool
	// soundAt is repair's level at the last pass that could read the stream.
	soundAt time.Time
}

// A suspect is a hole that repair may still fill. It was saved before foundAt. So it is lost if it is
// still there once repair has brought all that four peers held by then.
type suspect struct {
	Hole
	foundAt time.Time
	// soundAt is repair's level at the last pass that did not find it.
	soundAt time.Time
}

// New returns a Search that has found nothing out yet.
func New(c Config) *Search {
	s := &Search{config: c, nextAwaitedAt: time.Now().Add(awaitedRest), complaints: rate.Sometimes{Interval: time.Minute}}
	s.findings.Store(new(Findings))
	return s
}

// Findings returns those of the latest pass. Their time counts only while the server has lost nothing since.
func (s *Search) Findings() Findings {
	found := *s.findings.Load()
	round, isKnown := s.config.Repairer.Token()
	if !isKnown || round != found.round {
		found.LevelAt = time.Time{}
	}
	return found
}

// Run works until ctx ends.
func (s *Search) Run(ctx context.Context) {
	for {
		rest := max(shortestRest, restForStream*time.Duration(s.config.Store.StreamCount()))
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		s.reviewAwaited(ctx)
		s.reviewUnfetched(ctx)
		round, _ := s.config.Repairer.Token()
		if round != s.round {
			s.round, s.levelAt = round, time.Time{}
			s.broken, s.tails = nil, nil
		}
		if levelAt := s.config.Repairer.LevelAt(); levelAt.After(s.levelAt) {
			s.pass(ctx, levelAt)
		}
	}
}

// pass is given repair's level, as it was before anything is read.
func (s *Search) pass(ctx context.Context, levelAt time.Time) {
	found := Findings{LevelAt: levelAt, round: s.round}
	broken := map[chain.Stream]*brokenStream{}
	for _, stream := range s.config.Store.Streams("") {
		if ctx.Err() != nil {
			return
		}
		b := s.look(stream, levelAt)
		if b == nil {
			continue
		}
		broken[stream] = b
		found.holdBackTo(b.soundAt)
		for _, hole := range b.holes {
			found.judge(hole, levelAt)
		}
	}
	tails := map[chain.Stream]suspect{}
	for stream, hole := range s.provenTails(ctx) {
		tails[stream] = suspectFor(hole, s.levelAt, s.tails[stream])
		found.judge(tails[stream], levelAt)
	}
	if round, isKnown := s.config.Repairer.Token(); !isKnown || round != s.round {
		return // the holes may be new losses, which repair has yet to see
	}
	if s.config.Explain(found.Lost) {
		return
	}
	s.broken, s.tails, s.levelAt = broken, tails, levelAt
	if found.LevelAt.IsZero() {
		return // it takes a second pass to judge what the first has found
	}
	s.dropSpentAcceptances()
	found.Lost = s.withoutAccepted(found.Lost)
	slices.SortStableFunc(found.Lost, func(a, b Hole) int { return a.Stream.Compare(b.Stream) })
	s.list(found.Lost)
	s.findings.Store(&found)
}

// judge counts a hole as lost, or else keeps the findings from vouching for any time at which it was there.
func (f *Findings) judge(hole suspect, levelOfRepair time.Time) {
	if levelOfRepair.After(hole.foundAt) {
		f.Lost = append(f.Lost, hole.Hole)
	} else {
		f.holdBackTo(hole.soundAt)
	}
}

func (f *Findings) holdBackTo(t time.Time) {
	if t.Before(f.LevelAt) {
		f.LevelAt = t
	}
}

// look returns nil for a stream that is whole. It reads the disk only for one whose holes may have changed.
func (s *Search) look(stream chain.Stream, levelAt time.Time) *brokenStream {
	stretches, err := s.config.Store.Stretches(stream)
	cut := s.config.Store.Cut(stream) // this comes second, or what a new cut has taken would be a hole
	if err == nil && isOneChain(stretches, cut.FirstKept()) {
		return nil
	}
	before := s.broken[stream]
	if before == nil {
		before = &brokenStream{soundAt: s.levelAt}
	}
	if err != nil {
		return before.unreadable()
	}
	clusterVersion := s.config.Cluster().Version
	if before.firstKept == cut.FirstKept() && before.clusterVersion == clusterVersion && before.hasSameHolesAs(stretches) {
		before.soundAt = levelAt
		return before
	}
	holes, hasOpenHole, err := s.provenHoles(stream, stretches, cut)
	if err != nil {
		return before.unreadable()
	}
	now := &brokenStream{stretches: stretches, firstKept: cut.FirstKept(), clusterVersion: clusterVersion, hasOpenHole: hasOpenHole, soundAt: levelAt}
	for _, hole := range holes {
		now.holes = append(now.holes, suspectFor(hole, before.soundAt, before.holes...))
	}
	return now
}

func isOneChain(stretches []chain.Stretch, firstKept uint32) bool {
	if len(stretches) != 1 {
		return len(stretches) == 0
	}
	return stretches[0].Whole && stretches[0].Epochs.First <= max(firstKept, 1)
}

// unreadable returns what is known of a stream that cannot be read just now.
func (b *brokenStream) unreadable() *brokenStream {
	soundAt := b.soundAt
	for _, hole := range b.holes {
		if hole.soundAt.Before(soundAt) {
			soundAt = hole.soundAt
		}
	}
	return &brokenStream{soundAt: soundAt}
}

// hasSameHolesAs also allows for an unbroken end that has grown, unless that could prove one more hole saved.
func (b *brokenStream) hasSameHolesAs(stretches []chain.Stretch) bool {
	last := len(stretches) - 1
	if len(b.stretches) != len(stretches) || !slices.Equal(b.stretches[:last], stretches[:last]) {
		return false
	}
	was, is := b.stretches[last], stretches[last]
	hasOnlyGrown := was.Whole && is.Whole && was.Epochs.First == is.Epochs.First
	return was == is || hasOnlyGrown && !b.hasOpenHole
}

// suspectFor keeps the times of a hole that was found before.
func suspectFor(hole Hole, soundAt time.Time, foundBefore ...suspect) suspect {
	found := suspect{Hole: hole, foundAt: time.Now(), soundAt: soundAt}
	for _, earlier := range foundBefore {
		if earlier.First == hole.First {
			found.foundAt, found.soundAt = earlier.foundAt, earlier.soundAt
		} else if earlier.covers(hole) {
			found.soundAt = earlier.soundAt // what is left of it may have been saved only since
		}
	}
	return found
}
