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
	w := echoWriter{conn: conn, echoer: echoer}
	for {
		var said utterance
		select {
		case <-ctx.Done():
			return nil
		case said = <-s.queue:
		}
		conn.SetWriteDeadline(time.Now().Add(linkPatience))
		if err := w.queue(said, v.config.Loads.Of(v.config.Index)); err != nil {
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

// An echoWriter turns utterances into the frames of one link.
type echoWriter struct {
	conn   *wire.Conn
	echoer *agree.Echoer

	quoted agree.Nonce // last
	// The link has had the voted claims with all numbers from first up to, but without, next, and none since.
	first, next uint64

	message wire.Echoes // only to save allocations
}

// queue writes an utterance as one frame or more.
func (w *echoWriter) queue(said utterance, load uint8) error {
	m := &w.message
	for {
		*m = wire.Echoes{Load: load, Voted: m.Voted[:0], Stored: m.Stored[:0], Recalled: m.Recalled[:0]}
		if said.nonce != w.quoted {
			m.Nonce = said.nonce
			w.quoted = said.nonce
		}
		voted := takeFirst(&said.voted, wire.MaxEchoes)
		for i := range voted {
			w.addVoted(&voted[i])
		}
		stored := takeFirst(&said.stored, wire.MaxEchoes-len(voted))
		for i := range stored {
			w.addStored(&stored[i])
		}
		if err := w.conn.Queue(m); err != nil {
			return err
		}
		if said.len() == 0 {
			return nil
		}
	}
}

func takeFirst(claims *[]agree.Claim, most int) []agree.Claim {
	taken := (*claims)[:min(len(*claims), most)]
	*claims = (*claims)[len(taken):]
	return taken
}

func (w *echoWriter) addVoted(claim *agree.Claim) {
	if claim.Number != w.next {
		w.first = claim.Number // an utterance was dropped
	}
	w.next = claim.Number + 1
	w.message.Voted = append(w.message.Voted, w.echoer.Echo(&claim.Root, claim.Places))
}

func (w *echoWriter) addStored(claim *agree.Claim) {
	wasSent := claim.Number != 0 && w.first <= claim.Number && claim.Number < w.next
	if back := w.next - claim.Number; wasSent && back <= wire.MaxRecalled {
		w.message.Recalled = append(w.message.Recalled, int(back))
	} else {
		w.message.Stored = append(w.message.Stored, w.echoer.Echo(&claim.Root, claim.Places))
	}
}
