package hostile

import (
	"cmp"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func (s *Story) manner(question wire.Kind) Manner {
	if s == nil || s.Manner == nil {
		return Prompt
	}
	return s.Manner(question)
}

// slowly returns the caller's connection, with writes slowed to a byte a second.
func (s *session) slowly() *wire.Conn { return wire.NewConn(&trickle{s.conn, s}) }

type trickle struct {
	net.Conn
	session *session
}

func (t *trickle) Write(b []byte) (int, error) {
	for i := range b {
		if _, err := t.Conn.Write(b[i : i+1]); err != nil {
			return i, err
		}
		if err := t.session.sleep(time.Second); err != nil {
			return i, err
		}
	}
	return len(b), nil
}

// misbehave answers a question with nothing, or with junk, until the caller hangs up.
func (s *session) misbehave(manner Manner, question wire.Message) error {
	drained := make(chan struct{})
	s.lines.Go(func() {
		defer close(drained)
		_, _ = io.Copy(io.Discard, s.conn.Conn) // it ends with the connection
	})
	err := s.sendJunk(manner, question)
	if err == nil {
		<-drained
	}
	return cmp.Or(err, io.EOF)
}

// sendJunk writes what a manner calls for, which may be nothing or have no end.
func (s *session) sendJunk(manner Manner, question wire.Message) error {
	random := rand.NewChaCha8([32]byte{byte(s.front.index), byte(rand.Uint32()), byte(rand.Uint32())})
	var err error
	switch manner {
	case Bloat:
		if _, err = s.conn.Write(largestFrame); err == nil {
			_, err = io.CopyN(s.conn, random, wire.MaxFrame-1)
		}
	case Noise:
		if random.Uint64()%2 == 0 {
			_, err = s.conn.Write(largestFrame) // so that the reader has to take the junk in
		}
		for err == nil {
			if _, err = io.CopyN(s.conn, random, junkBurst); err == nil {
				err = s.sleep(junkEvery)
			}
		}
	case Babble:
		for n := uint32(0); err == nil; n++ {
			if err = s.conn.Queue(s.babble(question, n, random)); err == nil && n%babbleBurst == babbleBurst-1 {
				err = cmp.Or(s.conn.Flush(), s.sleep(junkEvery))
			}
		}
	}
	return err
}

// Junk comes at up to 100 MB a second on each connection. Any faster, and the
// liars of a one-machine cluster would take the processors from everyone else.
const (
	junkEvery   = 10 * time.Millisecond
	junkBurst   = 1 << 20
	babbleBurst = 256
)

// largestFrame is the head of a frame of wire.MaxFrame bytes.
var largestFrame = append(codec.U32(nil, wire.MaxFrame), byte(wire.KindHeldRun))

// babble returns the nth of an endless series of answers that decode, are of
// the right kind and never repeat.
func (s *session) babble(question wire.Message, n uint32, random *rand.ChaCha8) wire.Message {
	var share chain.Share
	share.Header = chain.Header{Index: n%chain.MaxEpochBatches + 1, FirstSeq: uint64(n) + 1, Count: 1, Size: 64 * disperse.Unit}
	random.Read(share.Checkpoint[:])
	random.Read(share.Signature[:])
	share.Fingerprint = share.Sum()
	listed := &wire.Listed{Outline: chain.Outline{Epoch: n + 1, Received: time.Now().UnixMicro(), Spans: []chain.Span{share.Span()}}}
	switch q := question.(type) {
	case *wire.Fetch:
		if q.Want&wire.Data != 0 {
			share.Data = make([]byte, share.Size/disperse.Needed)
			random.Read(share.Data)
		}
		return &wire.HeldRun{Epoch: max(q.Epochs.First, 1), Run: chain.AppendRun(nil, []chain.Share{share})}
	case *wire.AskOutlines:
		listed.Stream, listed.Outline.Epoch = q.Stream, max(q.Epochs.First, 1)+n
		return listed
	case *wire.AskStretches:
		ghost := chain.Stretch{Epochs: chain.Only(n + 1), Whole: true, Checkpoint: share.Checkpoint, Index: 1, Tip: share.Fingerprint}
		stream := chain.Stream{Host: "ghost", Life: n + 1}
		return &wire.Stretches{Streams: []wire.StreamStretches{{Stream: stream, Stretches: []chain.Stretch{ghost}}}}
	case *wire.AskHeads:
		listed.Stream = chain.Stream{Host: "ghost", Life: n + 1}
		return listed
	case *wire.AskEchoes:
		return &wire.Standings{Standings: slices.Repeat([]agree.Standing{agree.Stored}, len(q.Votes))}
	case *wire.AskStatement:
		answer := &wire.Statement{Statement: chain.Statement{Question: q.Question, Server: uint8(s.front.index), State: chain.Ready}}
		answer.ClusterDigest = s.front.server.Cluster().Digest()
		answer.Signature = share.Signature
		return answer
	}
	return &wire.Ack{Commit: chain.Commit{Server: uint8(s.front.index), Size: 1, Signature: share.Signature}, IDs: []uint64{uint64(n)}}
}
