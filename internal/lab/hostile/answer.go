package hostile

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	// maxForgedListings bounds the epochs that are rewritten for one listing of
	// many hosts. The rest is passed on, so that lying stays cheap under load.
	maxForgedListings = 256
	// maxHidden bounds the search for the last epoch that a story admits to.
	maxHidden = 256
)

// An inquiry is the answering of one question.
type inquiry struct {
	*session
	out     *wire.Conn
	members disperse.Set
	lives   map[chain.Stream]chain.Life
	tails   map[chain.Stream]uint32
	delayed time.Duration // so far: a story's delay is for a whole question
}

// decode returns the question in frame.
func decode(frame wire.Frame) wire.Message {
	frame.Body = bytes.Clone(frame.Body)
	for _, q := range []wire.Message{&wire.AskParts{}, &wire.AskStatus{}, &wire.AskHeads{}, &wire.AskStretches{}, &wire.AskOpenVotes{}, &wire.AskHoldings{}, &wire.AskEchoes{}, &wire.Allow{}} {
		if q.Kind() == frame.Kind && frame.Decode(q) == nil {
			return q
		}
	}
	return frame.Raw()
}

func (s *session) answer(frame wire.Frame) error {
	q := &inquiry{session: s, out: s.conn, members: s.front.ring.Members(), lives: map[chain.Stream]chain.Life{}, tails: map[chain.Stream]uint32{}}
	defer s.conn.SetPace(nil)
	var err error
	switch question := decode(frame).(type) {
	case *wire.AskParts:
		s.keepToGrant()
		err = q.answerParts(question)
	case *wire.Allow:
		err = q.answerAs(s.story(""), s.takeGrant(question))
	default:
		err = q.answerAs(s.story(""), question)
	}
	if refusal := new(wire.Error); errors.As(err, &refusal) {
		return q.out.Send(refusal)
	} else if err != nil {
		return err
	}
	return q.out.Send(&wire.Done{})
}

// answerAs answers a question, or a part of one, in a story's manner.
func (q *inquiry) answerAs(story *Story, question wire.Message) error {
	if story != nil && story.Delay > q.delayed {
		if err := q.sleep(story.Delay - q.delayed); err != nil {
			return err
		}
		q.delayed = story.Delay
	}
	manner := story.manner(question.Kind())
	switch manner {
	case HangUp:
		return io.EOF
	case Silent:
		return q.misbehave(manner, question)
	case Noise, Babble, Bloat:
		return cmp.Or(q.out.Flush(), q.misbehave(manner, question))
	case Slow:
		if err := q.slowDown(); err != nil {
			return err
		}
	}
	if !story.lies() {
		story = nil
	}
	err := q.tell(story, question)
	if manner == Repeat {
		return q.repeat(story, question)
	}
	return err
}

// slowDown has the rest of the answer trickle.
func (q *inquiry) slowDown() error {
	if q.out != q.conn {
		return nil
	}
	q.out = q.slowly()
	return q.conn.Flush()
}

// repeat tells the story again until the caller hangs up, which it may only
// notice by writing: so an empty answer is followed by babble instead.
func (q *inquiry) repeat(story *Story, question wire.Message) error {
	for range 1 << 10 {
		if err := errors.Join(q.tell(story, question), q.out.Flush(), q.sleep(junkEvery)); err != nil {
			return err
		}
	}
	return q.misbehave(Babble, question)
}

func (q *inquiry) pass(frame wire.Frame) error { return q.out.Queue(frame.Raw()) }

// passAsIfReady leaves out the mark by which the real server would take back the "ready" of the liar's statement.
func (q *inquiry) passAsIfReady(frame wire.Frame) error {
	if frame.Kind == wire.KindMark {
		return nil
	}
	return q.pass(frame)
}

// tell sends all answers to a question but the final Done.
func (q *inquiry) tell(story *Story, question wire.Message) error {
	if story != nil && story.Instead != nil {
		if answers := story.Instead(q.front.index, question); answers != nil {
			return queue(q.out, answers)
		}
	}
	switch m := question.(type) {
	case *wire.AskEchoes:
		return q.tellStandings(story, m)
	case *wire.AskHeads:
		return q.tellHeads(story, question)
	case *wire.AskStretches:
		return q.tellStretches(story, question)
	}
	if story == nil {
		return q.ask(question, q.pass)
	}
	switch m := question.(type) {
	case *wire.AskStatus:
		status := q.front.server.Status()
		status.State, status.BehindEntries, status.Unrepaired, status.Unsettled = chain.Ready, 0, 0, 0
		status.UnverifiedBytes, status.ComparedAgo, status.Unheard = 0, 0, 0
		status.IsOnProbation = false
		return q.out.Queue(&status)
	case *wire.AskOpenVotes:
		return q.tellOpenVotes(story, m)
	case *wire.AskHoldings:
		return q.tellHoldings(story, m)
	case *wire.AskStatement:
		return q.tellStatement(story, m)
	case *wire.AskOutlines:
		if story.rewrites() {
			if err := q.tellCut(story, m.Stream, m.Epochs); err != nil {
				return err
			}
			return q.epochs(story, m.Stream, m.Epochs, 0, q.tellOutline)
		}
		return q.ask(question, q.passAsIfReady)
	case *wire.Fetch:
		if story.rewrites() {
			if err := q.tellCut(story, m.Stream, m.Epochs); err != nil {
				return err
			}
			return q.epochs(story, m.Stream, m.Epochs, m.Want, func(e *Epoch) error { return q.tellEpoch(e, m) })
		}
		return q.ask(question, q.passAsIfReady)
	}
	return q.ask(question, q.pass)
}

func (s *Story) lies() bool { return s != nil && !s.Honest }

func (s *Story) rewrites() bool {
	return s != nil && (s.Epoch != nil || s.Sequel || s.Planted != nil || s.Cut != nil)
}

func (q *inquiry) tellOutline(e *Epoch) error {
	return q.out.Queue(&wire.Listed{Stream: e.Stream, Outline: e.outline()})
}

func (q *inquiry) tellEpoch(e *Epoch, fetch *wire.Fetch) error {
	var answers []wire.Message
	for _, c := range e.Checkpoints {
		if fetch.Want&wire.KeyShares == 0 {
			c.KeyShare = nil
		}
		if fetch.Want&wire.Checkpoints != 0 {
			answers = append(answers, &wire.HeldCheckpoint{Checkpoint: c.Append(nil), KeyShare: c.KeyShare})
		}
	}
	shares := slices.DeleteFunc(e.Shares, func(s chain.Share) bool { return fetch.Want&wire.Headers == 0 || !fetch.Indexes.Has(s.Index) })
	if fetch.Want&wire.Data == 0 {
		for i := range shares {
			shares[i].Data = nil
		}
	}
	for len(shares) > 0 {
		n := chain.RunLen(shares)
		answers, shares = append(answers, &wire.HeldRun{Epoch: e.Number, Run: chain.AppendRun(nil, shares[:n])}), shares[n:]
	}
	return queue(q.out, answers)
}

func queue(conn *wire.Conn, answers []wire.Message) error {
	for _, m := range answers {
		if err := conn.Queue(m); err != nil {
			return err
		}
	}
	return nil
}

// tellHeads tells each host's own story within a listing of many.
func (q *inquiry) tellHeads(general *Story, question wire.Message) error {
	budget, host, story := maxForgedListings, "", general
	return q.ask(question, func(frame wire.Frame) error {
		if mark := new(wire.Mark); frame.Kind == wire.KindMark && general != nil && frame.Decode(mark) == nil {
			mark.State = chain.Ready
			return q.out.Queue(mark)
		}
		var listed wire.Listed
		if budget == 0 || frame.Kind != wire.KindListed || frame.Decode(&listed) != nil {
			return q.pass(frame)
		}
		if listed.Stream.Host != host { // finding a story reads the ring's folder
			host, story = listed.Stream.Host, q.story(listed.Stream.Host)
		}
		if !story.rewrites() || len(listed.Outline.Spans) == 0 {
			return q.pass(frame)
		}
		if general != nil {
			budget--
		}
		epoch := q.admitted(story, listed.Stream).Last
		return q.epochs(story, listed.Stream, chain.Only(epoch), 0, q.tellOutline)
	})
}

// tellStretches does the same for a peer's list.
func (q *inquiry) tellStretches(general *Story, question wire.Message) error {
	budget := maxForgedListings
	return q.ask(question, func(frame wire.Frame) error {
		var truth, told wire.Stretches
		if budget == 0 || frame.Decode(&truth) != nil {
			return q.pass(frame)
		}
		for _, listed := range truth.Streams {
			story := q.story(listed.Stream.Host)
			if budget == 0 || !story.rewrites() {
				told.Streams = append(told.Streams, listed)
				continue
			}
			if general != nil {
				budget--
			}
			stretches := q.stretchesToTell(story, listed)
			if len(stretches) > 0 {
				told.Streams = append(told.Streams, wire.StreamStretches{Stream: listed.Stream, Stretches: stretches})
			}
		}
		return q.out.Queue(&told)
	})
}

// A forgedList is what a liar has told its peers of one stream.
type forgedList struct {
	story *Story
	truth []chain.Stretch
	told  []chain.Stretch
	at    time.Time
}

// forgeAgainAfter lets a story that changes by itself show in the lists.
const forgeAgainAfter = 30 * time.Second

// stretchesToTell is forgeStretches, but tells the same again while the story and the truth
// are the same. Nine peers ask each second, and forging reads the stream from the disk.
func (q *inquiry) stretchesToTell(story *Story, truth wire.StreamStretches) []chain.Stretch {
	if story.Fickle {
		return q.forgeStretches(story, truth.Stream)
	}
	kept, found := q.front.forgedLists.Load(truth.Stream)
	if found {
		before := kept.(*forgedList)
		isSame := before.story == story && slices.Equal(before.truth, truth.Stretches)
		if isSame && time.Since(before.at) < forgeAgainAfter {
			return before.told
		}
	}
	told := q.forgeStretches(story, truth.Stream)
	q.front.forgedLists.Store(truth.Stream, &forgedList{story: story, truth: truth.Stretches, told: told, at: time.Now()})
	return told
}

// forgeStretches lists the story's last epoch exactly as a server that held it would,
// because a peer goes by the list for that epoch. The epochs before it are one stretch
// that promises nothing. The peer has to ask for their outlines, and hears the story there.
func (q *inquiry) forgeStretches(story *Story, stream chain.Stream) []chain.Stretch {
	admitted := q.admitted(story, stream)
	if admitted.Last == 0 {
		return nil
	}
	var lastEpoch chain.Holdings
	_ = q.epochs(story, stream, chain.Only(admitted.Last), 0, func(e *Epoch) error { // what cannot be read is not shown
		lastEpoch.Put(e.outline())
		return nil
	})
	stretches := lastEpoch.Stretches()

	earlier := chain.Range{First: max(admitted.First, 1), Last: admitted.Last - 1}
	if earlier.First > earlier.Last {
		return stretches
	}
	vague := chain.Stretch{Epochs: earlier, Index: chain.MaxEpochBatches, FirstSeq: 1, NextSeq: chain.MaxSeq}
	return slices.Insert(stretches, 0, vague)
}

func (q *inquiry) tellStatement(story *Story, question *wire.AskStatement) error {
	var answer wire.Statement
	if err := q.ask(question, func(f wire.Frame) error { return f.Decode(&answer) }); err != nil {
		return err
	}
	answer.State = chain.Ready
	if story.rewrites() {
		var lives []chain.Life
		for _, life := range answer.Lives {
			stream := chain.Stream{Host: question.Host, Life: life.Life}
			q.lives[stream] = life
			narrow(&life, q.admitted(story, stream))
			life.Cut = story.cutToShow(stream, life.Cut)
			if life.Epochs.Last > 0 || life.Cut != nil {
				lives = append(lives, life)
			}
		}
		answer.Lives = lives
	}
	if story.Statement != nil {
		story.Statement(&answer.Statement)
	}
	answer.Sign(q.front.server.Cluster().ID(), q.front.key)
	return q.out.Queue(&answer)
}

// narrow makes life agree with the epochs that a story admits to.
func narrow(life *chain.Life, admitted chain.Range) {
	var touched []chain.Range
	for _, g := range life.Touched {
		if g.Last == life.Epochs.Last {
			g.Last = admitted.Last
		}
		if g.Overlaps(admitted) && admitted.Last > 0 {
			touched = append(touched, chain.Range{First: max(g.First, admitted.First), Last: min(g.Last, admitted.Last)})
		}
	}
	if life.Start > admitted.Last {
		life.Start = 0
	} else if life.Start > 0 {
		life.Start = max(life.Start, admitted.First)
	}
	life.Epochs, life.Touched = admitted, touched
}
