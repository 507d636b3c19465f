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
}

type speaker struct {
	nonce  agree.Nonce // the newest; guarded by the lock of the speakers
	queue  chan utterance
	hangUp context.CancelCauseFunc
}

// An utterance has the nonce from when it was queued. However long it waits, its echoes will not pass for younger.
type utterance struct {
	nonce agree.Nonce
	first uint32 // the number of the first name's echo
	// These are shared by all links. It has one of them at most.
	names  []chain.Hash
	stored []uint32
}

// send numbers the echoes of an utterance, and queues it for each link.
func (s *speakers) send(said utterance) (first uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	said.first = s.nextEcho
	s.nextEcho += uint32(len(said.names))
	for _, to := range s.to {
		if to != nil {
			to.say(said)
		}
	}
	return said.first
}

func (s *speaker) say(said utterance) {
	said.nonce = s.nonce
	select {
	case s.queue <- said:
	default:
	}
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
	sending.Go(func() { hangUp(to.sendEchoes(ctx, conn, agree.NewEchoer(first.Key))) })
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

func (s *speaker) sendEchoes(ctx context.Context, conn *wire.Conn, echoer *agree.Echoer) error {
	var m wire.Echoes
	for {
		var said utterance
		select {
		case <-ctx.Done():
			return nil
		case said = <-s.queue:
		}
		conn.SetWriteDeadline(time.Now().Add(linkPatience))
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

// queueOn writes an utterance as one frame or more. It uses the memory of m for those.
func (u utterance) queueOn(conn *wire.Conn, echoer *agree.Echoer, m *wire.Echoes) error {
	for {
		names := u.names[:min(len(u.names), wire.MaxEchoes)]
		stored := u.stored[:min(len(u.stored), wire.MaxEchoes)]
		*m = wire.Echoes{Nonce: u.nonce, First: u.first, Echoes: m.Echoes[:0], Stored: stored}
		for i := range names {
			m.Echoes = echoer.Append(m.Echoes, &names[i])
		}
		if err := conn.Queue(m); err != nil {
			return err
		}
		u.first += uint32(len(names))
		u.names = u.names[len(names):]
		u.stored = u.stored[len(stored):]
		if len(u.names)+len(u.stored) == 0 {
			return nil
		}
	}
}
