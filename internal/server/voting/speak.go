package voting

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file sends echoes to the peers that listen. None of them can hold up a vote: one that
// does not read loses echoes, and has to ask.

// speakers has the one link on which each peer listens, or nil.
type speakers struct {
	mu       sync.Mutex
	to       [disperse.Servers]*speaker
	nextEcho uint32
	// A beat's echoes and its stored records are synced side by side. Whichever is first is held for the other,
	// so that they share a packet. The timer runs while something is held.
	isHolding bool
	timer     *time.Timer
}

type speaker struct {
	nonce  agree.Nonce // the newest; guarded by the lock of the speakers
	held   []utterance // guarded by the same
	queue  chan utterance
	hangUp context.CancelCauseFunc
}

// An utterance has the nonce from when it was queued. However long it waits, its echoes will not pass for younger.
type utterance struct {
	nonce agree.Nonce
	first uint32 // the number of the first name's echo
	// These are shared by all links.
	names  []chain.Hash
	stored []uint32
	// So many of the names stand alone, and the rest make up the runs.
	alone int
	runs  []run
	// areNamesStored has their numbers added to stored.
	areNamesStored bool
}

// send numbers the echoes of an utterance, and queues it for each link. If another is about to follow, it may wait for that.
func (s *speakers) send(said utterance, isAnotherNear bool) (first uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	said.first = s.nextEcho
	s.nextEcho += uint32(len(said.names))
	for number := said.first; said.areNamesStored && number != s.nextEcho; number++ {
		said.stored = append(said.stored, number)
	}
	for _, to := range s.to {
		if to != nil {
			to.hold(said)
		}
	}
	isSmall := len(said.names)+len(said.stored) < worthOwnPacket
	if isAnotherNear && isSmall && !s.isHolding {
		s.isHolding = true
		s.timer.Reset(longestHold)
	} else {
		s.release()
	}
	return said.first
}

func newSpeakers() *speakers {
	s := new(speakers)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(0, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.release()
	})
	return s
}

// release queues all that is held. The caller holds mu.
func (s *speakers) release() {
	s.isHolding = false
	s.timer.Stop()
	for _, to := range s.to {
		if to != nil {
			to.release()
		}
	}
}

func (s *speaker) say(said utterance) {
	s.hold(said)
	s.release()
}

func (s *speaker) hold(said utterance) {
	said.nonce = s.nonce
	s.held = append(s.held, said)
}

func (s *speaker) release() {
	for _, said := range s.held {
		select {
		case s.queue <- said:
		default:
		}
	}
	clear(s.held)
	s.held = s.held[:0]
}

var errReplaced = errors.New("the peer has made a newer link")

func (s *speakers) add(peer int, to *speaker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if older := s.to[peer]; older != nil {
		older.hangUp(errReplaced)
	}
	s.to[peer] = to
	to.say(utterance{})
}

func (s *speakers) remove(peer int, to *speaker) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.to[peer] == to {
		s.to[peer] = nil
	}
}

func (s *speakers) answerNonce(to *speaker, nonce agree.Nonce) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to.nonce = nonce
	to.say(utterance{})
}

// Speak serves a peer that has sent its first Listen, until the connection or ctx ends. Next waits
// for that peer's next one, and has it paid for.
func (v *Voter) Speak(ctx context.Context, peer int, conn *wire.Conn, first wire.Listen, next func() (wire.Listen, error)) error {
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, hangUp := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })

	to := &speaker{nonce: first.Nonce, queue: make(chan utterance, maxQueuedUtterances), hangUp: hangUp}
	v.speakers.add(peer, to)
	defer v.speakers.remove(peer, to)
	sending.Go(func() { hangUp(v.sendEchoes(ctx, to, conn, agree.NewEchoer(first.Key))) })
	signal(v.redial[peer]) // it has just started, and this server has lost its own link to it

	for {
		listen, err := next()
		if err != nil {
			hangUp(err)
			return context.Cause(ctx)
		}
		v.speakers.answerNonce(to, listen.Nonce)
	}
}

func (v *Voter) sendEchoes(ctx context.Context, s *speaker, conn *wire.Conn, echoer *agree.Echoer) error {
	var m agree.Frame
	for {
		var said utterance
		select {
		case <-ctx.Done():
			return nil
		case said = <-s.queue:
		}
		conn.SetWriteDeadline(time.Now().Add(linkPatience))
		m.Load = v.config.Loads.Of(v.config.Index)
		if err := said.queueOn(conn, echoer, &m); err != nil {
			return err
		}
		if len(s.queue) > 0 {
			continue
		}
		if err := conn.Flush(); err != nil {
			return err
		}
	}
}

// queueOn writes an utterance as one frame or more. It has to be given the same m each time.
func (u utterance) queueOn(conn *wire.Conn, echoer *agree.Echoer, m *agree.Frame) error {
	if len(u.runs) > 0 {
		u.names = u.names[:u.alone]
	}
	for {
		lastNonce := m.Nonce
		u.takeFrame(echoer, m)
		short := wire.Runs(*m)
		if short.Nonce == lastNonce {
			short.Nonce = agree.Nonce{}
		}
		if err := conn.Queue(&short); err != nil {
			return err
		}
		if len(u.names)+len(u.runs)+len(u.stored) == 0 {
			return nil
		}
	}
}

// takeFrame moves as much as fits into m. All of the utterance's names have to stand alone.
func (u *utterance) takeFrame(echoer *agree.Echoer, m *agree.Frame) {
	names := u.names[:min(len(u.names), wire.MaxEchoes)]
	stored := u.stored[:min(len(u.stored), wire.MaxEchoes)]
	if len(names) < len(u.names) {
		stored = nil // a number must not come before its echo
	}
	*m = agree.Frame{Nonce: u.nonce, Load: m.Load, First: u.first, Echoes: m.Echoes[:0], Runs: m.Runs[:0], Stored: stored}
	for i := range names {
		m.Echoes = echoer.Append(m.Echoes, &names[i])
	}
	count := len(names)
	for len(u.runs) > 0 && count+u.runs[0].length <= wire.MaxEchoes {
		next := &u.runs[0]
		m.Runs = append(m.Runs, agree.Run{First: next.first, Length: next.length, Tag: echoer.TagOfRun(next.digest)})
		count += next.length
		u.runs = u.runs[1:]
	}
	u.first += uint32(count)
	u.names = u.names[len(names):]
	u.stored = u.stored[len(stored):]
}
