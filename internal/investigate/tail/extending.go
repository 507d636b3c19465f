package tail

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/proof"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file fetches the batches that follow the marks of many lives at once. It concludes nothing from
// what does not come, so it may give up on any server at any time. A life that stays behind gets a rebuild.

// An extender is safe for concurrent use.
type extender struct {
	tail    *Tail
	fetcher *fetch.Fetcher
	places  chan struct{} // one for each group that may be read
}

func newExtender(t *Tail, fetcher *fetch.Fetcher) *extender {
	return &extender{tail: t, fetcher: fetcher, places: make(chan struct{}, groupsAtOnce)}
}

// inGroups divides lives so that each group is one question of a modest size, and all places have work.
// Servers keep their records in the order of hosts, so neighbours stay together.
func inGroups(lives []*plannedLife) (groups [][]*plannedLife) {
	slices.SortFunc(lives, func(a, b *plannedLife) int { return a.stream.Compare(b.stream) })
	most := min(max(len(lives)/groupsAtOnce+1, leastGroup), largestGroup)
	for len(lives) > 0 {
		count, size := 0, 0
		for count < min(most, len(lives)) && size < usualAnswer {
			size += lives[count].expectedAnswer()
			count++
		}
		groups = append(groups, lives[:count])
		lives = lives[count:]
	}
	return groups
}

// expectedAnswer guesses the bytes that one server will send of a busy life.
func (l *plannedLife) expectedAnswer() int {
	tip, _ := l.follower.Tip()
	last := l.last.to.Index
	if l.last.to.Epoch > tip.Epoch {
		last = usualEpoch
	}
	return l.shareSize * max(int(last)-int(tip.Index), 1)
}

// extend reads some busy lives, epoch by epoch, until each has reached the end that was planned or has ceased to move.
func (x *extender) extend(ctx context.Context, lives []*plannedLife, answering disperse.Set) error {
	select {
	case x.places <- struct{}{}:
		defer func() { <-x.places }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	w := x.tail.newWriter(ctx)
	for len(lives) > 0 {
		g := x.newGroup(lives, w)
		if err := g.read(ctx, answering); err != nil {
			return err
		}
		lives = g.goingOn
	}
	return nil
}

// A group is one reading of some lives, each in one epoch.
type group struct {
	fetcher *fetch.Fetcher
	writer  *writer
	prover  proof.Prover // see turnTo
	pieces  []*piece

	lacked  [disperse.Servers]int // how many pieces each server has failed to supply
	goingOn []*plannedLife        // have closed an epoch, and are still behind
}

// A piece is what follows one life's mark in one epoch.
type piece struct {
	life     *plannedLife
	question wire.Fetch
	last     uint32 // the index that it is to reach
	assembly *proof.Assembly
	answered disperse.Set
	isDone   atomic.Bool // no further server is to be asked
}

func (x *extender) newGroup(lives []*plannedLife, w *writer) *group {
	g := &group{fetcher: x.fetcher, writer: w}
	g.prover = proof.Prover{Cluster: x.tail.config.Investigator.Servers().Cluster(), Arena: proof.NewArena()}
	for _, l := range lives {
		tip, _ := l.follower.Tip()
		g.pieces = append(g.pieces, g.newPiece(l, tip))
	}
	return g
}

func (g *group) newPiece(l *plannedLife, tip verdict.Tip) *piece {
	p := &piece{life: l, last: chain.MaxEpochBatches, assembly: g.prover.NewAssembly(tip.Epoch)}
	if l.last.to.Epoch <= tip.Epoch {
		p.last = max(l.last.to.Index, tip.Index)
	}
	// The host has written on since the claims. But a liar can put a false signature at each index that is asked for.
	indexes := chain.Range{First: tip.Index, Last: min(p.last+batchesAhead, chain.MaxEpochBatches)}
	p.question = wire.Fetch{Stream: l.stream, Epochs: chain.Only(tip.Epoch), Indexes: indexes, Want: wire.Headers | wire.Data}
	p.assembly.Restrict(indexes)
	if l.unlocked != nil && l.unlocked.Hash == tip.Checkpoint {
		p.assembly.AddUnlocked(l.unlocked)
	} else {
		p.question.Want |= wire.Checkpoints | wire.KeyShares
	}
	return p
}

// turnTo has the group's prover work on a piece. The lives share one, and so its memory.
func (g *group) turnTo(p *piece) {
	g.prover.Stream, g.prover.Known = p.life.stream, nil
	if unlocked := p.life.unlocked; unlocked != nil {
		g.prover.Known = unlocked.Checkpoint
	}
}

// read asks the four best servers, then the others for what is still missing, and the suspects last.
// A life is told and let go as soon as it has what it wants, so none waits for another's hole.
func (g *group) read(ctx context.Context, answering disperse.Set) error {
	asking, hangUp := context.WithCancel(ctx)
	defer hangUp()
	suspects := g.fetcher.Suspects()
	turns := newTurns(g.fetcher.Choose(disperse.Everyone, disperse.Everyone&^answering), suspects|disperse.Everyone&^answering, hangUp)
	defer turns.stop()
	defer g.prover.Arena.Free()

	var answers [disperse.Servers]answer
	defer func() {
		for i := range answers {
			answers[i].arena.Free()
		}
	}()
	ask := func(ctx context.Context, server int) (*answer, error) {
		if !turns.await(ctx, server) {
			return nil, context.Cause(ctx)
		}
		answers[server].ask(ctx, g, server)
		return &answers[server], nil
	}

	left := len(g.pieces)
	for reply := range census.Replies(asking, disperse.Everyone, ask) {
		if reply.Err != nil {
			continue
		}
		done := g.take(reply.Server, reply.Answer, suspects)
		if err := g.tell(done); err != nil {
			return err
		}
		left -= len(done)
		if left == 0 {
			break
		}
		turns.noteReply(reply.Server)
	}

	var rest []*piece
	for _, p := range g.pieces {
		if !p.isDone.Load() {
			g.turnTo(p)
			p.assembly.Try(suspects, true)
			rest = append(rest, p)
		}
	}
	g.suspectTheLacking()
	return g.tell(rest)
}

// take adds one server's answer, and returns the pieces that it completes.
func (g *group) take(server int, a *answer, suspects disperse.Set) (done []*piece) {
	for _, part := range a.parts {
		p := part.piece
		if p.isDone.Load() {
			continue
		}
		g.turnTo(p)
		for _, held := range part.checkpoints {
			p.assembly.AddCheckpoint(server, held.Checkpoint, held.KeyShare)
		}
		for _, run := range part.runs {
			p.assembly.AddRun(server, run)
		}
		p.answered = p.answered.With(server)
		if !quorum.CanRebuild(p.answered) {
			continue
		}
		p.assembly.Try(suspects, false)
		if p.assembly.HasOpened(p.last) {
			p.isDone.Store(true)
			g.noteFaults(p)
			done = append(done, p)
		}
	}
	return done
}

// noteFaults takes a piece that is complete. If four servers were wrong about it, its host may have been.
func (g *group) noteFaults(p *piece) {
	if wrong := p.assembly.Wrong; wrong != 0 && !quorum.Believed(wrong) {
		g.fetcher.Suspect(wrong)
	}
	if p.answered.Len() == disperse.Needed {
		return
	}
	for server := range (p.answered &^ p.assembly.Suppliers(p.last)).All() {
		g.lacked[server]++
	}
}

// suspectTheLacking lets a server lack a few pieces, since an honest one may store a batch a moment after the others.
func (g *group) suspectTheLacking() {
	for server, lacked := range g.lacked {
		if lacked*lackingRatio > len(g.pieces) {
			g.fetcher.Suspect(disperse.Set(0).With(server))
		}
	}
}

// tell has the followers take some pieces. A life is let go only once its lines are sent, or later ones could overtake them.
func (g *group) tell(pieces []*piece) error {
	var toLetGo []*plannedLife
	for _, p := range pieces {
		l := p.life
		g.turnTo(p)
		g.writer.listenTo(l.life)
		e := p.assembly.Close(new(proof.Answers))
		if err := l.follower.Extend(e); err != nil {
			return err
		}
		tip, canExtend := l.follower.Tip()
		if br := e.AgreedBranch(); br != nil {
			l.unlocked = p.assembly.Unlocked(br.Hash, tip.Index)
		}
		if batches, _, bytes := e.Opened(); batches > 0 {
			l.shareSize = bytes/batches/disperse.Needed + chain.HeaderSize
		}
		if canExtend && tip.Epoch > e.Epoch && tip.Epoch <= l.last.to.Epoch {
			g.goingOn = append(g.goingOn, l)
		} else {
			toLetGo = append(toLetGo, l)
		}
	}
	if err := g.writer.flush(); err != nil {
		return err
	}
	for _, l := range toLetGo {
		l.isBusy.Store(false)
	}
	return nil
}
