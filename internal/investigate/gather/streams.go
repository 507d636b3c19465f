package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	errStarting    = errors.New("it is still starting")
	errOtherBranch = errors.New("it has another branch of the cluster file")
)

// A LastSigned is the last signed part of a stream.
type LastSigned struct {
	chain.Stream
	chain.Position
	Enrollment *trust.Enrollment
	NextSeq    uint64
	Time       int64
	End        chain.End
}

// A streamUnion is the furthest that any server has shown each stream to go.
type streamUnion struct {
	asker   *asker
	covered func(host string) bool

	mu   sync.Mutex
	ends map[chain.Stream]LastSigned
}

// A listedEnd is where one server says that a stream ends.
type listedEnd struct {
	chain.Stream
	chain.Position
}

// ListStreams returns the last signed part of every covered stream, in order, and the
// number of servers that showed all that they list. Each server must back its own list, so
// a liar's inventions hold up nobody but itself, and seven that finish are enough (R18).
func ListStreams(ctx context.Context, client Client, patience time.Duration, covered func(host string) bool) (ends []LastSigned, heard int, err error) {
	u := &streamUnion{
		asker:   &asker{lifetime: ctx, client: client, patience: patience},
		covered: covered,
		ends:    map[chain.Stream]LastSigned{},
	}
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()

	var failures [disperse.Servers]error
	done := make(chan int, disperse.Servers)
	for server := range disperse.Servers {
		go func() {
			failures[server] = u.hear(asking, server)
			done <- server
		}()
	}
	var finished disperse.Set
	for range disperse.Servers {
		server := <-done
		if failures[server] == nil {
			finished = finished.With(server)
		}
		if quorum.HeardEnough(finished.Len()) {
			stopAsking()
		}
	}

	refusal := denial(failures)
	if refusal != nil && !quorum.CanRebuild(finished) {
		return nil, 0, fmt.Errorf("%w: %w", ErrDenied, refusal)
	}
	ends = slices.SortedFunc(maps.Values(u.ends), func(a, b LastSigned) int { return a.Stream.Compare(b.Stream) })
	return ends, finished.Len(), context.Cause(ctx)
}

// hear returns nil once a server lists nothing beyond what is proven. One that is starting, or
// is on another branch (R34), adds to the list, but cannot vouch that it is complete.
func (u *streamUnion) hear(ctx context.Context, server int) error {
	var listed []listedEnd
	doubt := persist(ctx, errStarting, startGrace, func() (err error) {
		listed, err = u.list(ctx, server)
		return err
	})
	if doubt != nil && !errors.Is(doubt, errStarting) && !errors.Is(doubt, errOtherBranch) {
		return doubt
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(showsAtOnce)
	for i := 0; i < len(listed) && ctx.Err() == nil; i++ {
		// Each begins at another place, so that most streams are proven only once.
		offset := server * len(listed) / disperse.Servers
		end := listed[(offset+i)%len(listed)]
		if u.reached(end) {
			continue
		}
		// An honest server lists a new epoch a moment before it can be read.
		group.Go(func() error {
			return persist(ctx, errNotShown, u.asker.patience, func() error { return u.show(ctx, server, end) })
		})
	}
	broken := ctx.Err() // before Wait, which ends ctx
	return cmp.Or(group.Wait(), broken, doubt)
}

// persist tries again, for a while, as long as the failure is the given one.
func persist(ctx context.Context, passing error, limit time.Duration, try func() error) error {
	began := time.Now()
	for {
		err := try()
		if !errors.Is(err, passing) || time.Since(began) > limit {
			return err
		}
		if sleep(ctx, retryAfter) != nil {
			return err
		}
	}
}

// list asks a server where the streams that it holds end.
func (u *streamUnion) list(ctx context.Context, server int) (listed []listedEnd, err error) {
	var mark wire.Mark
	var frames, nameBytes int
	err = u.asker.ask(ctx, server, &wire.AskHeads{}, func(f wire.Frame) error {
		frames++
		if frames > maxStreams || nameBytes > maxNameBytes {
			return errTooMuch
		}
		if f.Kind == wire.KindMark {
			return f.Decode(&mark)
		}
		if f.Kind == wire.KindCut {
			return nil // a life that has expired whole is not listed
		}
		var m wire.Listed
		if err := f.Decode(&m); err != nil {
			return err
		}
		if len(m.Outline.Spans) > 0 && u.covered(m.Stream.Host) {
			nameBytes += len(m.Stream.Host)
			last := chain.Position{Epoch: m.Outline.Epoch, Index: m.Outline.Last()}
			listed = append(listed, listedEnd{Stream: m.Stream, Position: last})
		}
		return nil
	})
	if err == nil {
		err = u.checkMark(ctx, server, mark)
	}
	// One end for each stream, or a liar could have the same one shown for ever.
	slices.SortFunc(listed, func(a, b listedEnd) int {
		return cmp.Or(a.Stream.Compare(b.Stream), b.Position.Compare(a.Position))
	})
	return slices.CompactFunc(listed, func(a, b listedEnd) bool { return a.Stream == b.Stream }), err
}

// checkMark says why a server's list may not be relied on, if there is a reason.
func (u *streamUnion) checkMark(ctx context.Context, server int, mark wire.Mark) error {
	if mark.State == chain.Starting {
		return errStarting
	}
	if err := u.asker.learnFile(ctx, server, mark.ClusterDigest); err != nil {
		return err
	}
	if !u.asker.client.Cluster().Includes(mark.ClusterDigest) {
		return errOtherBranch
	}
	return nil
}

// reached reports whether a stream is already proven to go as far as a server says.
func (u *streamUnion) reached(end listedEnd) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	proven, ok := u.ends[end.Stream]
	return ok && proven.Position.Compare(end.Position) >= 0
}

// show has a server back an end with a signed checkpoint. It need not have a
// signed header too: a thief can give honest servers one that is not (R18).
func (u *streamUnion) show(ctx context.Context, server int, end listedEnd) error {
	question := &wire.Fetch{
		Stream:  end.Stream,
		Epochs:  chain.Only(end.Epoch),
		Indexes: chain.Range{First: end.Index - min(end.Index, maxUnsigned), Last: chain.MaxEpochBatches},
		Want:    wire.Checkpoints | wire.Headers,
	}
	shown := shownEnd{listed: end}
	if err := u.asker.ask(ctx, server, question, shown.receive); err != nil {
		return err
	}
	if shown.hasExpired(u.asker.client.Cluster()) {
		return nil
	}
	err := errNotShown
	for _, checkpoint := range shown.checkpoints {
		if checkpoint.Verify(u.asker.client.Cluster(), nil) == nil {
			u.add(lastSignedOf(checkpoint, shown.lastHeaders))
			err = nil
		}
	}
	return err
}

// A shownEnd is what a server has sent to back an end. None of it is verified yet.
type shownEnd struct {
	listed      listedEnd
	checkpoints []*chain.Checkpoint
	lastHeaders []chain.Share // from the last on, and without data
	cut         *trust.Cut    // the last that was sent, or nil
	size        int
}

// hasExpired reports whether the end was cut off after the server had listed it.
func (s *shownEnd) hasExpired(cluster *trust.Cluster) bool {
	if s.cut == nil || chain.StreamOf(s.cut) != s.listed.Stream {
		return false
	}
	return s.listed.Epoch < s.cut.Epoch && s.cut.Verify(cluster) == nil
}

func (s *shownEnd) receive(f wire.Frame) error {
	s.size += max(len(f.Body), minPiece)
	if s.size > maxFetch {
		return errTooMuch
	}
	if f.Kind == wire.KindHeldCheckpoint {
		return s.receiveCheckpoint(f)
	}
	if f.Kind == wire.KindCut {
		return s.receiveCut(f)
	}
	var m wire.HeldRun
	if err := f.Decode(&m); err != nil {
		return err
	}
	headers, err := chain.ParseRun(s.lastHeaders, m.Run)
	if err != nil {
		return err
	}
	slices.SortFunc(headers, func(a, b chain.Share) int { return cmp.Compare(b.Index, a.Index) })
	s.lastHeaders = headers[:min(len(headers), maxUnsigned)]
	return nil
}

func (s *shownEnd) receiveCut(f wire.Frame) error {
	var m wire.Cut
	if err := f.Decode(&m); err != nil {
		return err
	}
	s.cut = &m.Cut
	return nil
}

func (s *shownEnd) receiveCheckpoint(f wire.Frame) error {
	var m wire.HeldCheckpoint
	if err := f.Decode(&m); err != nil {
		return err
	}
	if len(s.checkpoints) == proof.MaxOffersAtPosition {
		return nil
	}
	checkpoint, err := chain.ParseCheckpoint(m.Checkpoint)
	if err != nil {
		return err
	}
	if checkpoint.Stream() == s.listed.Stream && checkpoint.Epoch == s.listed.Epoch {
		s.checkpoints = append(s.checkpoints, checkpoint)
	}
	return nil
}

// lastSignedOf returns the first of some headers that is signed under a checkpoint, or else
// the checkpoint itself.
func lastSignedOf(checkpoint *chain.Checkpoint, headers []chain.Share) LastSigned {
	last := LastSigned{
		Stream:     checkpoint.Stream(),
		Position:   chain.Position{Epoch: checkpoint.Epoch},
		Enrollment: new(checkpoint.Enrollment),
		NextSeq:    checkpoint.FirstSeq,
		Time:       checkpoint.Time,
		End:        chain.More,
	}
	hash := checkpoint.Hash()
	for i := range headers {
		header := &headers[i]
		if header.SignedUnder(checkpoint, hash) {
			last.Index = header.Index
			last.NextSeq = header.NextSeq()
			last.Time = header.MaxTime
			last.End = header.End
			break
		}
	}
	return last
}

func (u *streamUnion) add(last LastSigned) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if last.Position.Compare(u.ends[last.Stream].Position) > 0 {
		u.ends[last.Stream] = last
	}
}
