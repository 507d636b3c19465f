package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var errOtherBranch = errors.New("it has another branch of the cluster file")

// A LastSigned is the last signed part of a stream. Of a life that is cut whole, that is its
// cut: the epoch is trust.WholeLife, and there is neither an enrollment nor a time.
type LastSigned struct {
	chain.Stream
	chain.Position
	Enrollment *trust.Enrollment
	NextSeq    uint64
	Time       int64
	Opened     int64 // the time of its epoch's checkpoint
	IsStop     bool  // for a freeze, or for the end of a run
	EndsRun    bool  // its header shows that it is the latter

	EndIsUnsure   bool              // as in its cut, or because four servers have lost what follows
	IsHeld        bool              // a legal hold contests that cut, and four servers have kept some of the life
	Retirement    *trust.Retirement // that names this end, or nil
	IsStopOrdered bool              // the authority has closed the life without naming an end (R50)
}

// A streamUnion is the furthest that any server has shown each stream to go.
type streamUnion struct {
	gatherer *Gatherer
	covered  func(host string) bool

	// namesOnly means that a stream need not be shown if four servers list it.
	namesOnly bool
	// hasDoubtedDenial means that a life is left out which may have been saved (Gatherer.DoubtDenial).
	hasDoubtedDenial atomic.Bool

	mu       sync.Mutex
	ends     map[chain.Stream]LastSigned
	names    serverLists
	lostEnds serverLists
	unsure   map[chain.Stream]bool // whose end four servers have lost
	changed  signal

	wholeCuts   map[chain.Stream]*wholeCut
	leftOutUpTo [disperse.Servers]time.Time
}

// serverLists has one list of each server.
type serverLists struct {
	lists  [disperse.Servers][]listedEnd // each in the order of streams
	listed disperse.Set                  // have given their list, or have failed to
}

// A wholeCut is the first signed cut of a whole life that was shown, and who has shown one.
type wholeCut struct {
	cut      *trust.Cut
	showings expiry.Showings
}

// A listedEnd is where one server says that a stream ends.
type listedEnd struct {
	chain.Stream
	chain.Position
	isLost  bool // what follows it is
	isEmpty bool // all of the stream is
}

// ListStreams returns the last signed part of every covered stream, in order, and the
// number of servers that showed all that they list. Each server must back its own list, so
// a liar's inventions hold up nobody but itself, and seven that finish are enough (R18).
func (g *Gatherer) ListStreams(ctx context.Context, covered func(host string) bool) (ends []LastSigned, heard int, err error) {
	u := &streamUnion{gatherer: g, covered: covered, ends: map[chain.Stream]LastSigned{}}
	heard, err = u.hearServers(ctx)
	if err != nil {
		return nil, 0, err
	}
	ends = slices.SortedFunc(maps.Values(u.ends), func(a, b LastSigned) int { return a.Stream.Compare(b.Stream) })
	return ends, heard, nil
}

// ListLives is ListStreams for a caller that needs only the lives' names, which it returns in order.
//
// Of four servers that list a stream one is honest, and has verified its checkpoint. So only
// the other streams have to be shown, which saves six signatures for nearly every host.
func (g *Gatherer) ListLives(ctx context.Context, covered func(host string) bool) (lives []chain.Stream, heard int, err error) {
	u := &streamUnion{gatherer: g, covered: covered, ends: map[chain.Stream]LastSigned{}, namesOnly: true}
	heard, err = u.hearServers(ctx)
	if err != nil {
		return nil, 0, err
	}
	return slices.SortedFunc(maps.Keys(u.ends), chain.Stream.Compare), heard, nil
}

// ListHosts is ListLives for the hosts' names.
func (g *Gatherer) ListHosts(ctx context.Context, covered func(host string) bool) (hosts []string, heard int, err error) {
	lives, heard, err := g.ListLives(ctx, covered)
	return HostsOf(lives), heard, err
}

// HostsOf returns the hosts of some lives that are in order.
func HostsOf(lives []chain.Stream) (hosts []string) {
	for _, life := range lives {
		hosts = append(hosts, life.Host)
	}
	return slices.Compact(hosts)
}

// ShowEnds has one server back the ends that it claims for some streams, and returns what is signed of
// them. The error says that it has not backed them all.
func (g *Gatherer) ShowEnds(ctx context.Context, server int, streams []chain.Stream, claims map[chain.Stream]chain.Position) ([]LastSigned, error) {
	u := &streamUnion{gatherer: g, covered: func(string) bool { return true }, ends: map[chain.Stream]LastSigned{}}
	u.wholeCuts = map[chain.Stream]*wholeCut{}
	var listed []listedEnd
	for _, stream := range streams {
		listed = append(listed, listedEnd{Stream: stream, Position: claims[stream]})
	}
	_, err := u.show(ctx, server, listed)
	return slices.Collect(maps.Values(u.ends)), err
}

// hearServers fills the union, and returns how many servers it accounts for.
func (u *streamUnion) hearServers(ctx context.Context) (heard int, err error) {
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	untilSeven, noteSeven := context.WithCancel(asking)
	defer noteSeven()

	u.wholeCuts, u.unsure = map[chain.Stream]*wholeCut{}, map[chain.Stream]bool{}
	hear := func(ctx context.Context, server int) (struct{}, error) {
		return struct{}{}, u.hear(ctx, untilSeven, server)
	}
	began := time.Now()
	var failures census.Failures
	var finished disperse.Set
	left := disperse.Servers
	for reply := range census.Replies(asking, disperse.Everyone, hear) {
		left--
		failures[reply.Server] = reply.Err
		if reply.Err == nil {
			finished = finished.With(reply.Server)
		}
		if quorum.HeardEnough(finished.Len()) && untilSeven.Err() == nil {
			noteSeven()
			go func() {
				defer stopAsking()
				u.hearOutTheRest(asking, time.Since(began))
			}()
		}
		// With servers down, liars are needed to make seven, and could show their lists one end
		// at a time. The census is then incomplete, but a holder of every saved host was heard out.
		if left == disperse.Liars {
			go func() {
				if u.gatherer.pauses.sleep(untilSeven, 2*time.Since(began)+u.gatherer.patience) == nil {
					stopAsking()
				}
			}()
		}
	}

	refusal := failures.Denial()
	if refusal != nil && !quorum.CanRebuild(finished) {
		return 0, fmt.Errorf("%w: %w", ErrDenied, refusal)
	}
	u.markLostEnds()
	u.believeLeftOut()
	u.addWholeCuts(ctx)
	if u.hasDoubtedDenial.Load() {
		return min(finished.Len(), disperse.Quorum-1), context.Cause(ctx)
	}
	return finished.Len(), context.Cause(ctx)
}

// hearOutTheRest waits for the servers that are left once seven have finished, which took some time.
//
// If more than three have lost a host, its holders are among the last, since they have more to show. They get the two
// waits that a rebuild gives a signed end (R35), and as much again whenever they have shown a further stream.
func (u *streamUnion) hearOutTheRest(ctx context.Context, sevenTook time.Duration) {
	g := u.gatherer
	allowance := min(2*3*sevenTook, g.patience/headListWaitRatio) + 2*(farAway+g.grace())
	if g.HearsAll {
		allowance = max(allowance, g.patience)
	}
	for {
		before := u.countStreams()
		if g.pauses.sleep(ctx, allowance) != nil || u.countStreams() == before {
			return
		}
	}
}

func (u *streamUnion) countStreams() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.ends)
}

// hear returns nil once a server lists nothing beyond what is proven. One that is starting, or
// is on another branch (R34), adds to the list, but cannot vouch that it is complete.
// Once untilSeven has ended, it neither repeats a question nor waits for the lists of others.
func (u *streamUnion) hear(ctx, untilSeven context.Context, server int) error {
	began := time.Now()
	var listed []listedEnd
	doubt := persist(untilSeven, census.ErrStarting, startGrace, func() (err error) {
		tryAgain(ctx, func() bool {
			tryBegan := time.Now()
			listed, err = u.list(ctx, server)
			return fetch.MayPass(err) && u.gatherer.pauses.wasPausedSince(tryBegan)
		})
		return err
	})
	if doubt != nil && !errors.Is(doubt, census.ErrStarting) && !errors.Is(doubt, errOtherBranch) {
		u.addList(&u.names, server, nil)
		u.addList(&u.lostEnds, server, nil)
		return doubt
	}
	limit := 2*time.Since(began) + hedgeAfter
	doubt = cmp.Or(doubt, u.hearLostEnds(untilSeven, server, listed, limit))
	listed = withoutEmpty(listed)
	if u.namesOnly {
		u.addList(&u.names, server, listed)
		listed = u.leaveOutBelieved(untilSeven, &u.names, listed, limit, u.addName)
	}

	// Each begins at another place, so that most streams are proven only once.
	offset := server * len(listed) / disperse.Servers
	listed = slices.Concat(listed[offset:], listed[:offset])
	for len(listed) > 0 {
		var ends []listedEnd
		for len(listed) > 0 && len(ends) < showsAtOnce {
			if !u.reached(listed[0]) {
				ends = append(ends, listed[0])
			}
			listed = listed[1:]
		}
		// An honest server lists a new epoch a moment before it can be read.
		err := persist(untilSeven, errNotShown, u.gatherer.patience, func() (err error) {
			ends, err = u.show(ctx, server, ends)
			return err
		})
		if err != nil {
			return err
		}
	}
	return doubt
}

func (u *streamUnion) addList(to *serverLists, server int, list []listedEnd) {
	u.mu.Lock()
	defer u.mu.Unlock()
	to.lists[server] = list
	to.listed = to.listed.With(server)
	u.changed.fire()
}

// leaveOutBelieved calls believe for the streams that four servers list, and returns the other ends. While there
// are such others, it waits for more lists, up to a limit.
func (u *streamUnion) leaveOutBelieved(ctx context.Context, in *serverLists, ends []listedEnd, limit time.Duration, believe func(chain.Stream)) []listedEnd {
	timeUp := time.NewTimer(limit)
	defer timeUp.Stop()
	ends = slices.Clone(ends)
	for {
		changed := u.changed.next()
		u.mu.Lock()
		lists, listed := in.lists, in.listed
		u.mu.Unlock()
		ends = slices.DeleteFunc(ends, func(end listedEnd) bool {
			isBelieved := quorum.Believed(listersOf(end.Stream, &lists))
			if isBelieved {
				believe(end.Stream)
			}
			return isBelieved
		})
		if len(ends) == 0 || listed == disperse.Everyone {
			return ends
		}
		select {
		case <-changed:
		case <-timeUp.C:
			return ends
		case <-ctx.Done():
			return ends
		}
	}
}

func listersOf(stream chain.Stream, lists *[disperse.Servers][]listedEnd) (listers disperse.Set) {
	for server, list := range lists {
		_, isListed := slices.BinarySearchFunc(list, stream, func(end listedEnd, s chain.Stream) int { return end.Stream.Compare(s) })
		if isListed {
			listers = listers.With(server)
		}
	}
	return listers
}

// addName adds a stream of which nothing has been shown.
func (u *streamUnion) addName(stream chain.Stream) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, isKnown := u.ends[stream]; !isKnown {
		u.ends[stream] = LastSigned{Stream: stream}
	}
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
	reader := census.ListReader{
		Wants: u.covered,
		Cut:   func(cut *trust.Cut) error { return u.takeWholeCut(server, cut) },
		Head: func(head *census.Head) {
			if head.HasLostEnd || !head.IsEmpty() {
				listed = append(listed, listedEnd{Stream: head.Stream, Position: head.End(), isLost: head.HasLostEnd, isEmpty: head.IsEmpty()})
			}
		},
	}
	end, err := reader.Ask(ctx, u.gatherer.fetcher, server)
	if !end.LeftOutUpTo.IsZero() {
		u.noteLeftOut(server, end.LeftOutUpTo)
	}
	if err == nil {
		err = u.checkBranch(ctx, server, end.Mark)
	}
	// One end for each stream, or a liar could have the same one shown for ever.
	slices.SortFunc(listed, func(a, b listedEnd) int {
		return cmp.Or(a.Stream.Compare(b.Stream), b.Position.Compare(a.Position))
	})
	return slices.CompactFunc(listed, func(a, b listedEnd) bool { return a.Stream == b.Stream }), err
}

// takeWholeCut notes a life of which nothing is left, so that a cut cannot take a host out of
// the list unseen (R33). One signature is checked for each life, and one that fails ends the list.
func (u *streamUnion) takeWholeCut(server int, cut *trust.Cut) error {
	if cut.Epoch != trust.WholeLife || !u.covered(cut.Host) {
		return nil
	}
	stream := chain.StreamOf(cut)
	u.mu.Lock()
	isNew := u.wholeCuts[stream] == nil
	u.mu.Unlock()
	if isNew {
		if err := cut.Verify(u.gatherer.client.Cluster()); err != nil {
			return err
		}
	}

	u.mu.Lock()
	defer u.mu.Unlock()
	if u.wholeCuts[stream] == nil {
		u.wholeCuts[stream] = &wholeCut{cut: cut}
	}
	u.wholeCuts[stream].showings.Note(server, cut.Epoch)
	return nil
}

// addWholeCuts comes last, since any server may bring a cluster file with a hold that contests a cut.
func (u *streamUnion) addWholeCuts(ctx context.Context) {
	files := u.gatherer.client.Known().All()
	sealed := sync.OnceValue(func() expiry.SealedHolds { return u.gatherer.sealedHolds(ctx, time.Now()) })
	isContested := func(cut *trust.Cut) bool {
		return slices.ContainsFunc(files, cut.IsContestedBy) || sealed().ContestCut(cut)
	}
	var contested []chain.Stream
	for stream, shown := range u.wholeCuts {
		cut := shown.cut
		if shown.showings.Confirm(cut.Epoch) && isContested(cut) {
			contested = append(contested, stream)
		}
		if shown.showings.Confirm(cut.Epoch) || !isContested(cut) {
			u.add(LastSigned{Stream: stream, Position: chain.Position{Epoch: cut.Epoch}, NextSeq: cut.FirstSeq, EndIsUnsure: cut.EndIsUnsure})
		}
	}
	slices.SortFunc(contested, chain.Stream.Compare)
	u.markHeld(ctx, contested)
}

// checkBranch fails if a server's list is by a cluster file that ours does not include (R34).
func (u *streamUnion) checkBranch(ctx context.Context, server int, mark wire.Mark) error {
	if err := u.gatherer.learnFile(ctx, server, mark.ClusterDigest); err != nil {
		return err
	}
	if !u.gatherer.client.Cluster().Includes(mark.ClusterDigest) {
		return errOtherBranch
	}
	return nil
}

// reached reports whether a stream is already proven to go as far as a server says.
func (u *streamUnion) reached(end listedEnd) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	proven, ok := u.ends[end.Stream]
	return ok && (u.namesOnly || proven.Position.Compare(end.Position) >= 0)
}

// show has a server back some ends, each with a signed checkpoint. It need not have a
// signed header too: a thief can give honest servers one that is not (R18). With
// errNotShown it returns the ends that are left.
func (u *streamUnion) show(ctx context.Context, server int, ends []listedEnd) (left []listedEnd, err error) {
	shown := make([]shownEnd, len(ends))
	requests := make([]fetch.Request, len(ends))
	for i, end := range ends {
		shown[i].listed = end
		requests[i] = shown[i].request(server)
	}
	failures := u.gatherer.fetcher.AskAll(ctx, requests)
	u.hearTestimonies(ctx, shown)
	for i, end := range ends {
		// What one end lacks does not keep the others from being proven.
		if u.reached(end) || failures[i] == nil && u.prove(server, &shown[i]) {
			continue
		}
		left = append(left, end)
		err = cmp.Or(err, failures[i])
	}
	if err == nil && len(left) > 0 {
		err = errNotShown
	}
	return left, err
}

// prove adds what is signed of an end, and reports whether that backs it.
//
// Only what enters the union backs an end, or a life could drop out of a complete list. So a cut of
// a part of the life does not. The epoch that such a cut keeps was saved, and its holders will show
// that the life goes further than this server has listed.
func (u *streamUnion) prove(server int, shown *shownEnd) (isBacked bool) {
	cluster := u.gatherer.client.Cluster()
	if shown.isCutWhole(cluster) {
		return u.takeWholeCut(server, shown.cut) == nil
	}
	for _, checkpoint := range shown.checkpoints {
		if checkpoint.Verify(cluster, nil) == nil && u.addIfAdmitted(checkpoint, shown) {
			isBacked = true
		}
	}
	return isBacked
}

// A shownEnd is what a server has sent to back an end. None of it is verified yet.
type shownEnd struct {
	listed      listedEnd
	checkpoints []*chain.Checkpoint
	lastHeaders []chain.Share // from the last on, and without data
	cut         *trust.Cut    // the last that was sent, or nil
	size        int
	testimony   testimony // only in a census
}

// request asks a server for the checkpoint and the last headers of the end that it has listed.
func (s *shownEnd) request(server int) fetch.Request {
	end := s.listed
	return fetch.Request{Server: server, Each: s.receive, Part: &wire.Fetch{
		Stream:  end.Stream,
		Epochs:  chain.Only(end.Epoch),
		Indexes: chain.Range{First: end.Index - min(end.Index, maxUnsigned), Last: chain.MaxEpochBatches},
		Want:    wire.Checkpoints | wire.Headers,
	}}
}

// isCutWhole reports whether the life was cut whole after the server had listed it.
func (s *shownEnd) isCutWhole(cluster *trust.Cluster) bool {
	if s.cut == nil || chain.StreamOf(s.cut) != s.listed.Stream {
		return false
	}
	return s.cut.Epoch == trust.WholeLife && s.cut.Verify(cluster) == nil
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
	// A liar may send long runs, and hundreds of ends must not keep one each.
	s.lastHeaders = slices.Clone(headers[:min(len(headers), maxUnsigned)])
	for i := range s.lastHeaders {
		s.lastHeaders[i].Data = nil
	}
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
		Opened:     checkpoint.Time,
	}
	hash := checkpoint.Hash()
	for i := range headers {
		header := &headers[i]
		if header.SignedUnder(checkpoint, hash) {
			last.Index = header.Index
			last.NextSeq = header.NextSeq()
			last.Time = header.MaxTime
			last.IsStop = header.End == chain.Stop
			last.EndsRun = header.EndsRun()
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
