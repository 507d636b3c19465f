package voting

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file sends echoes to the peers that listen. None of them can hold up a vote: one that
// does not read loses echoes, and has to ask.

// speakers has the one link on which each peer listens, or nil.
type speakers struct {
	mu sync.Mutex
	to [disperse.Servers]*speaker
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
	// These are shared by all links.
	voted, stored []agree.Claim
}

func (u *utterance) len() int { return len(u.voted) + len(u.stored) }

// send queues an utterance for each link. If another is about to follow, it may wait for that.
func (s *speakers) send(said utterance, isAnotherNear bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, to := range s.to {
		if to != nil {
			to.hold(said)
		}
	}
	isSmall := said.len() < worthOwnPacket
	if isAnotherNear && isSmall && !s.isHolding {
		s.isHolding = true
		s.timer.Reset(longestHold)
	} else {
		s.release()
	}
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
	for {
		lastNonce := m.Nonce
		m.Nonce = u.nonce
		m.Voted, u.voted = takeEchoes(m.Voted[:0], echoer, u.voted, wire.MaxEchoes)
		m.Stored, u.stored = takeEchoes(m.Stored[:0], echoer, u.stored, wire.MaxEchoes-len(m.Voted))
		short := wire.Echoes(*m)
		if short.Nonce == lastNonce {
			short.Nonce = agree.Nonce{}
		}
		if err := conn.Queue(&short); err != nil {
			return err
		}
		if u.len() == 0 {
			return nil
		}
	}
}

// takeEchoes appends the echoes of at most so many claims, and returns the other claims too.
func takeEchoes(echoes []agree.Echo, echoer *agree.Echoer, claims []agree.Claim, most int) ([]agree.Echo, []agree.Claim) {
	count := min(len(claims), most)
	for i := range claims[:count] {
		echoes = append(echoes, echoer.Echo(&claims[i].Root, claims[i].Places))
	}
	return echoes, claims[count:]
}
