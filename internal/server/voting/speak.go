package voting

import (
	"context"
	"errors"
	"slices"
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
	mu sync.Mutex
	to [disperse.Servers]*speaker
}

type speaker struct {
	nonce  agree.Nonce // the newest; guarded by the lock of the speakers
	queue  chan utterance
	hangUp context.CancelCauseFunc
}

// An utterance has the nonce from when it was queued. However long it waits, its echoes will not pass for younger.
type utterance struct {
	nonce agree.Nonce
	names []chain.Hash // shared by all links
}

func (s *speakers) send(names []chain.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, to := range s.to {
		if to != nil {
			to.say(names)
		}
	}
}

func (s *speaker) say(names []chain.Hash) {
	select {
	case s.queue <- utterance{nonce: s.nonce, names: names}:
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
	to.say(nil)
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
	to.say(nil)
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
		frames := slices.Collect(slices.Chunk(said.names, wire.MaxEchoes))
		if len(frames) == 0 {
			frames = append(frames, nil)
		}
		for _, names := range frames {
			m.Nonce = said.nonce
			m.Echoes = m.Echoes[:0]
			for i := range names {
				m.Echoes = echoer.Append(m.Echoes, &names[i])
			}
			if err := conn.Queue(&m); err != nil {
				return err
			}
		}
		if len(s.queue) > 0 {
			continue
		}
		if err := conn.Flush(); err != nil {
			return err
		}
	}
}
