package hostile

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// epochs calls each for the epochs in a range, as the story has them, leaving
// out those that it hides. Checkpoints and headers come whatever parts says.
func (q *inquiry) epochs(story *Story, stream chain.Stream, epochs chain.Range, parts wire.Contents, each func(*Epoch) error) error {
	var last uint32
	read := epochs
	if story.Sequel {
		if last = q.life(stream, chain.Whole).Epochs.Last; epochs.First == last+1 {
			read.First = last // the sequel is made from it
		}
	}
	return q.plantedEpochs(story, stream, read, parts, func(e *Epoch) error {
		var sequel *Epoch
		if e.Number == last && epochs.Has(last+1) {
			sequel = e.sequel()
		}
		if epochs.Has(e.Number) {
			if story.Epoch != nil {
				story.Epoch(e)
			}
			if len(e.Checkpoints)+len(e.Shares) > 0 {
				if err := each(e); err != nil {
					return err
				}
			}
		}
		if sequel == nil {
			return nil
		}
		return each(sequel)
	})
}

// plantedEpochs is realEpochs with the story's planted parts merged in.
func (q *inquiry) plantedEpochs(story *Story, stream chain.Stream, epochs chain.Range, parts wire.Contents, each func(*Epoch) error) error {
	planted := slices.DeleteFunc(q.planted(story, stream), func(p *Epoch) bool { return !epochs.Has(p.Number) })
	upTo := func(number uint32) (err error) {
		for ; err == nil && len(planted) > 0 && planted[0].Number < number; planted = planted[1:] {
			err = each(planted[0])
		}
		return err
	}
	err := q.realEpochs(stream, epochs, parts, func(e *Epoch) error {
		if err := upTo(e.Number); err != nil {
			return err
		}
		if len(planted) > 0 && planted[0].Number == e.Number {
			e.merge(planted[0])
			planted = planted[1:]
		}
		return each(e)
	})
	return cmp.Or(err, upTo(maxEpoch+1))
}

func (q *inquiry) planted(story *Story, stream chain.Stream) []*Epoch {
	if story.Planted == nil {
		return nil
	}
	return slices.DeleteFunc(story.Planted(q.front.index), func(p *Epoch) bool {
		p.inquiry = q
		return p.Stream != stream
	})
}

// merge puts p's checkpoint and shares in the place of e's.
func (e *Epoch) merge(p *Epoch) {
	e.Checkpoints = p.Checkpoints
	hash := p.Checkpoints[0].Hash()
	e.Shares = slices.DeleteFunc(e.Shares, func(s chain.Share) bool { return s.Checkpoint != hash || p.share(s.Index) != nil })
	e.Shares = append(e.Shares, p.Shares...)
	e.sort()
}

func (e *Epoch) sort() {
	slices.SortStableFunc(e.Shares, func(a, b chain.Share) int { return cmp.Compare(a.Index, b.Index) })
}

// realEpochs reads whole epochs from the real server.
func (q *inquiry) realEpochs(stream chain.Stream, epochs chain.Range, parts wire.Contents, each func(*Epoch) error) error {
	var e *Epoch
	turnTo := func(number uint32) (err error) {
		if e != nil && e.Number != number {
			e.sort()
			err, e = each(e), nil
		}
		if e == nil {
			e = &Epoch{Server: q.front.index, Stream: stream, Number: number, inquiry: q}
		}
		return err
	}
	fetch := &wire.Fetch{Stream: stream, Epochs: epochs, Indexes: chain.Everything, Want: parts | wire.Checkpoints | wire.Headers}
	err := q.ask(fetch, func(f wire.Frame) (err error) {
		if f.Kind == wire.KindCut {
			return nil // the story has told its own
		}
		if run := new(wire.HeldRun); f.Kind == wire.KindHeldRun {
			if err = f.Decode(run); err == nil {
				err = turnTo(run.Epoch)
			}
			if err == nil {
				e.Shares, err = chain.ParseRun(e.Shares, bytes.Clone(run.Run))
			}
			return err
		}
		var held wire.HeldCheckpoint
		if err := f.Decode(&held); err != nil {
			return err
		}
		c, err := chain.ParseCheckpoint(held.Checkpoint)
		if err == nil {
			err = turnTo(c.Epoch)
			e.Checkpoints = append(e.Checkpoints, Checkpoint{c, held.KeyShare})
		}
		return err
	})
	if err != nil {
		return err
	}
	return turnTo(0)
}

// life returns what the real server holds of a stream, or nothing if it cannot
// say. Only the window's Start and Touched depend on the window.
func (q *inquiry) life(stream chain.Stream, window chain.Window) chain.Life {
	if life, ok := q.lives[stream]; ok && window == chain.Whole {
		return life
	}
	var answer wire.Statement
	question := &wire.AskStatement{Question: chain.Question{Host: stream.Host, Window: window}}
	if q.ask(question, func(f wire.Frame) error { return f.Decode(&answer) }) == nil {
		for _, life := range answer.Lives {
			if life.Life == stream.Life {
				q.lives[stream] = life
				return life
			}
		}
	}
	return chain.Life{}
}

// tail returns the epoch that really holds a stream's last entry.
func (q *inquiry) tail(stream chain.Stream) uint32 {
	if tail, ok := q.tails[stream]; ok {
		return tail
	}
	tail, window := q.life(stream, chain.Whole).Epochs.Last, chain.Whole
	_ = q.realEpochs(stream, chain.Only(tail), 0, func(e *Epoch) error { // failing that, the last epoch will do
		end, _ := e.end()
		window.From = end.NextSeq - 1
		return nil
	})
	q.tails[stream] = cmp.Or(q.life(stream, window).Start, tail)
	return q.tails[stream]
}

// admitted returns the lowest and highest epoch of a stream that a story shows,
// or zero if it shows none.
func (q *inquiry) admitted(story *Story, stream chain.Stream) chain.Range {
	shows := func(epoch uint32) (shown bool) {
		_ = q.epochs(story, stream, chain.Only(epoch), 0, func(*Epoch) error { // what cannot be read is not shown
			shown = true
			return nil
		})
		return shown
	}
	g := q.life(stream, chain.Whole).Epochs
	if story.Sequel && g.Last > 0 {
		g.Last++
	}
	for _, p := range q.planted(story, stream) {
		g.Last = max(g.Last, p.Number)
	}
	for n := 0; n < maxHidden && g.Last >= max(g.First, 1) && !shows(g.Last); n++ {
		g.Last--
	}
	for n := 0; n < maxHidden && g.First < g.Last && !shows(g.First); n++ {
		g.First++
	}
	if g.Last < max(g.First, 1) {
		return chain.Range{}
	}
	return g
}
