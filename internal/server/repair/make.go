package repair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file makes a peer's shares for it, from this server's own and those of three others (R44).

// BeginMaking waits until one more piece may be made for a peer.
func (r *Repairer) BeginMaking(ctx context.Context, taker int) (end func(), err error) {
	if err := r.making[taker].Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { r.making[taker].Release(1) }, nil
}

var errTooFewShares = errors.New("too few peers have served their shares of that piece")

// othersNeeded is how many shares a maker needs beside its own.
const othersNeeded = disperse.Needed - 1

// Make puts a peer's shares of a piece into the memory of made, without the checkpoint. It is given this server's own, and overwrites their data.
func (r *Repairer) Make(ctx context.Context, taker int, q *wire.Fetch, shares []chain.Share, made *wire.MadePiece) error {
	size := 0
	for i := range shares {
		size += shares[i].SizeInPiece()
	}
	m := newMaking(r.index, taker, shares, made.Paths[:0])
	defer makings.Put(m)
	if err := r.gather(ctx, q, m, size); err != nil {
		return err
	}
	*made = wire.MadePiece{Paths: m.paths, Run: chain.AppendRun(slices.Grow(made.Run[:0], size), shares)}
	return nil
}

// gather asks the three best holders for their shares, and another for each that lacks some.
// It asks all if one is slow, or if the shares do not decode.
func (r *Repairer) gather(ctx context.Context, q *wire.Fetch, m *making, size int) error {
	if err := r.gathering.enter(ctx, size); err != nil {
		return err
	}
	leaveThrottle := sync.OnceFunc(func() { r.gathering.leave(size) })
	defer leaveThrottle()

	indexes := chain.Range{First: m.shares[0].Index, Last: m.shares[len(m.shares)-1].Index}
	part := &wire.Fetch{
		Stream:  q.Stream,
		Epochs:  q.Epochs,
		Indexes: indexes,
		Want:    wire.Headers | wire.Data,
		Except:  batchesOutside(catchup.Ranges{indexes}),
	}
	var answers [disperse.Servers]givenRuns
	defer releaseRuns(&answers)
	keepFrame := func(peer int, frame wire.Frame) error { return answers[peer].take(frame, size+leastRoom) }
	asker := r.newAsker(ctx, r.gatherer, part, size)
	defer asker.close()
	asker.hedge.IgnoresEmpty = true

	// The taker has no say in who is asked. A liar would name its accomplices, and they would sit on the limit.
	holders := r.peers.Without(m.taker)
	unasked := r.gatherer.Rank(holders)
	askNext := func() {
		if len(unasked) > 0 {
			asker.ask(disperse.Set(0).With(unasked[0]), keepFrame)
			unasked = unasked[1:]
		}
	}
	for range othersNeeded {
		askNext()
	}
	var served disperse.Set
	for {
		what, peer := asker.next()
		if what == exhausted {
			return errTooFewShares
		}
		isLacking := what == failed || what == answered && !m.add(peer, answers[peer].runs)
		if isLacking {
			askNext()
		}
		if what == answered {
			served = served.With(peer)
		}
		if what == answered && served.Len() >= othersNeeded {
			if err := r.decoders.Acquire(ctx, 1); err != nil {
				return err
			}
			isMade := m.advance()
			r.decoders.Release(1)
			r.gatherer.Suspect(m.suspects)
			if isMade {
				return nil
			}
		}
		if what == overdue || asker.waiting == 0 {
			asker.ask(holders, keepFrame)
		}
		if asker.awaitsOnlyStragglers() {
			leaveThrottle() // or liars could hold up the pieces of other takers
		}
	}
}

// givenRuns keeps one peer's answer to a maker, as far as there is room for it.
type givenRuns struct {
	runs   [][]byte
	size   int
	memory *[]byte // of the runs; nil before the first
}

var spareAnswers = sync.Pool{New: func() any { return new([]byte) }}

func (g *givenRuns) take(frame wire.Frame, room int) error {
	g.size += len(frame.Body) + frameOverhead
	var held wire.HeldRun
	if g.size > room || frame.Decode(&held) != nil {
		return wire.ErrEnough
	}
	if g.memory == nil {
		g.memory = spareAnswers.Get().(*[]byte)
	}
	start := len(*g.memory)
	*g.memory = append(*g.memory, held.Run...)
	g.runs = append(g.runs, (*g.memory)[start:])
	return nil
}

func releaseRuns(answers *[disperse.Servers]givenRuns) {
	for _, g := range answers {
		if g.memory != nil {
			*g.memory = (*g.memory)[:0]
			spareAnswers.Put(g.memory)
		}
	}
}

// A making turns one server's shares of some batches into another's, from the first on. It does no I/O.
type making struct {
	taker    int
	served   [][disperse.Servers][]byte // of each batch
	suspects disperse.Set

	shares []chain.Share // the taker's as far as they are made
	made   int
	paths  []chain.Hash
}

var makings = sync.Pool{New: func() any { return new(making) }}

func newMaking(maker, taker int, own []chain.Share, pathsBefore []chain.Hash) *making {
	m := makings.Get().(*making)
	served := slices.Grow(m.served[:0], len(own))[:len(own)]
	clear(served)
	for i := range own {
		served[i][maker] = own[i].Data
	}
	*m = making{taker: taker, shares: own, paths: pathsBefore, served: served}
	return m
}

// add takes a peer's answer, and reports whether that has a share of each batch. Its headers are
// not even hashed, since the shares are checked against the roots in this server's own.
func (m *making) add(peer int, runs [][]byte) (isWhole bool) {
	scratch := parsedRuns.Get().(*[]chain.Share)
	defer parsedRuns.Put(scratch)
	for _, run := range runs {
		parsed, _ := chain.ParseRunWith((*scratch)[:0], run, func(*chain.Header) chain.Hash { return chain.Hash{} })
		for i := range parsed {
			place := int(parsed[i].Index) - int(m.shares[0].Index)
			if 0 <= place && place < len(m.served) {
				m.served[place][peer] = parsed[i].Data
			}
		}
		clear(parsed)
		*scratch = parsed
	}
	isWhole = !slices.ContainsFunc(m.served, func(shares [disperse.Servers][]byte) bool { return shares[peer] == nil })
	if !isWhole {
		m.suspects = m.suspects.With(peer)
	}
	return isWhole
}

// advance makes shares until it meets a batch that does not decode, and reports whether all are made.
// So a thief's junk costs one search for each answer, and not one for each batch.
func (m *making) advance() (isMade bool) {
	decoder := decoders.Get().(*disperse.Decoder)
	defer decoders.Put(decoder)
	var room [decodeTogether]disperse.Target
	for m.made < len(m.shares) {
		targets := room[:min(len(room), len(m.shares)-m.made)]
		for i := range targets {
			header := &m.shares[m.made+i]
			targets[i] = disperse.Target{Root: header.Root, Size: int(header.Size), Shares: &m.served[m.made+i]}
		}
		decoder.Guess(targets, m.suspects)
		for len(targets) > 0 && targets[0].Found {
			m.takeNext(decoder, &targets[0])
			targets = targets[1:]
		}
		if len(targets) == 0 {
			continue
		}
		if !decoder.Search(&targets[0], m.suspects) {
			return false
		}
		m.takeNext(decoder, &targets[0])
	}
	return true
}

func (m *making) takeNext(decoder *disperse.Decoder, decoded *disperse.Target) {
	copy(m.shares[m.made].Data, decoder.Share(decoded, m.taker))
	m.paths = decoder.AppendPath(m.paths, decoded, m.taker)
	m.made++
	m.suspects |= decoded.Wrong
}
