package attack

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// askForEver asks the dearest questions that its key allows, one after the other.
// One in four connections never reads an answer, so that the server is left holding it.
func askForEver(ctx context.Context, c *caller) {
	key, isServer := c.anyKey()
	conn, err := c.greet(ctx, c.target, key)
	if err != nil {
		return
	}
	defer conn.Close()
	streams := []chain.Stream{{Host: "nobody", Life: 1}}
	if isServer {
		streams = append(streams, c.listStreams(ctx, conn)...)
	}
	reads := c.number%8 >= 2
	for c.send(ctx, conn, wire.AppendFrame(nil, question(streams, isServer))) {
		if !reads {
			sleep(ctx, maxRedialPause)
		} else if !c.readAnswers(conn) {
			return
		}
	}
}

// listStreams learns what there is to ask about.
func (c *caller) listStreams(ctx context.Context, conn *wire.Conn) (streams []chain.Stream) {
	if !c.send(ctx, conn, wire.AppendFrame(nil, &wire.AskHeads{})) {
		return nil
	}
	for {
		f, err := conn.Receive()
		if err != nil || f.Kind == wire.KindDone || f.Kind == wire.KindError {
			return streams
		}
		var listed wire.Listed
		if f.Decode(&listed) == nil {
			streams = append(streams, listed.Stream)
		}
	}
}

// readAnswers reports whether the connection still stands after the last answer.
func (c *caller) readAnswers(conn *wire.Conn) bool {
	for {
		last, err := c.receive(conn)
		if last || err != nil {
			return err == nil
		}
	}
}

// question draws one. A host is refused all but the first, which is work too.
func question(streams []chain.Stream, isServer bool) wire.Message {
	stream := oneOf(streams)
	everything := &wire.Fetch{Stream: stream, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints | wire.Headers | wire.Data}
	questions := []wire.Message{
		&wire.AskStatus{},
		&wire.AskHeads{},
		&wire.AskStretches{},
		&wire.AskStatement{Question: chain.Question{Host: stream.Host, Window: chain.Whole}},
		&wire.AskOutlines{Stream: stream, Epochs: chain.Everything},
		everything,
		everything,
		&wire.AskHoldings{},
	}
	chosen := oneOf(questions)
	if part, isPart := chosen.(wire.Part); isPart {
		return &wire.AskParts{Parts: slices.Repeat([]wire.Part{part}, oneOf([]int{1, 1, 2, wire.MaxParts}))}
	}
	if holdings, ok := chosen.(*wire.AskHoldings); ok && isServer {
		holdings.Votes = falseVotes(streams)
	}
	return chosen
}

// falseVotes are all for positions that are taken, so that each has to be looked up on the disk.
func falseVotes(streams []chain.Stream) []agree.Vote {
	votes := make([]agree.Vote, wire.MaxVotesListed)
	var hash chain.Hash
	rand.Read(hash[:])
	for i := range votes {
		position := chain.Position{Epoch: 1, Index: uint32(i % 4)}
		votes[i] = agree.Vote{Stream: oneOf(streams), Position: position, Name: hash, Checkpoint: hash, Fingerprint: hash, FirstSeq: 1, NextSeq: 1}
	}
	return votes
}
