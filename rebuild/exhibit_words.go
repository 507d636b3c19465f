package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file gets seven servers' words for each batch of an exhibit. Every word is checked as
// it comes, so a liar can only withhold its own. Nobody is waited for once seven have given theirs.

var errFalseWord = errors.New("its word is not for a batch that was asked about")

// A wordTally collects the words for one batch.
type wordTally struct {
	batch  *exhibit.Batch
	asked  wire.AskedBatch
	heard  disperse.Set
	isDone bool
	// A thief can sign the host's header a second time, and liars can vouch for that copy.
	bySignature map[trust.Signature][]chain.Word
}

func (v *Investigator) gatherWords(ctx context.Context, cluster *trust.Cluster, epochs []*exhibit.Epoch) error {
	var tallies []*wordTally
	for _, epoch := range epochs {
		for _, batch := range epoch.Batches {
			position := chain.Position{Epoch: epoch.Checkpoint.Epoch, Index: batch.Index}
			asked := wire.AskedBatch{Stream: epoch.Checkpoint.Stream(), Position: position, Fingerprint: batch.Fingerprint}
			tallies = append(tallies, &wordTally{batch: batch, asked: asked, bySignature: map[trust.Signature][]chain.Word{}})
		}
	}
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(wordQuestionsAtOnce)
	for some := range slices.Chunk(tallies, wire.MaxWordsAsked) {
		questions.Go(func() error { return v.askForWords(ctx, cluster, some) })
	}
	return questions.Wait()
}

// askForWords puts one question to all servers.
func (v *Investigator) askForWords(ctx context.Context, cluster *trust.Cluster, tallies []*wordTally) error {
	asking, stop := context.WithTimeout(ctx, v.patience())
	defer stop()
	question := new(wire.AskWords)
	for _, t := range tallies {
		question.Batches = append(question.Batches, t.asked)
	}

	var mu sync.Mutex // guards the tallies
	lacksWords := func(t *wordTally) bool { return !t.isDone }
	take := func(server int, frame wire.Frame) error {
		var answer wire.Vouched
		if err := frame.Decode(&answer); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		if answer.Batch >= len(tallies) {
			return errFalseWord
		}
		err := tallies[answer.Batch].add(cluster, server, &answer)
		if !slices.ContainsFunc(tallies, lacksWords) {
			stop()
		}
		return err
	}
	ask := func(ctx context.Context, server int) (struct{}, error) {
		return struct{}{}, v.client.Ask(ctx, server, question, func(f wire.Frame) error { return take(server, f) })
	}
	var faults census.Failures
	for reply := range census.Replies(asking, disperse.Everyone, ask) {
		faults[reply.Server] = reply.Err
	}

	if at := slices.IndexFunc(tallies, lacksWords); at >= 0 && ctx.Err() == nil {
		return tallies[at].shortfall(&faults)
	}
	return context.Cause(ctx)
}

// add counts one answer, and completes the batch with the seventh for one signature.
func (t *wordTally) add(cluster *trust.Cluster, server int, answer *wire.Vouched) error {
	if t.heard.Has(server) || int(answer.Word.Server) != server {
		return errFalseWord
	}
	header := t.batch.SignedHeader
	header.Signature = answer.Signature
	if !t.isDone && !exhibit.Vouches(&answer.Word, &header, cluster) {
		return errFalseWord
	}
	t.heard = t.heard.With(server)
	if t.isDone {
		return nil
	}
	words := append(t.bySignature[answer.Signature], answer.Word)
	t.bySignature[answer.Signature] = words
	if len(words) == disperse.Quorum {
		t.batch.SignedHeader = header
		t.batch.Words = [disperse.Quorum]chain.Word(words)
		t.isDone = true
		t.bySignature = nil
	}
	return nil
}

// shortfall says why a batch lacks its words, with one server's failure as an example.
func (t *wordTally) shortfall(faults *census.Failures) error {
	var most []chain.Word
	for _, words := range t.bySignature {
		if len(words) > len(most) {
			most = words
		}
	}
	lacking := disperse.Everyone
	for _, word := range most {
		lacking = lacking.Without(int(word.Server))
	}
	example := "they do not store it yet"
	for server := range lacking.All() {
		if faults[server] != nil {
			example = faults[server].Error()
		}
	}
	place := Place{Host: t.asked.Stream.Host, Life: t.asked.Stream.Life, Seq: t.batch.FirstSeq + uint64(t.batch.Chosen[0])}
	return fmt.Errorf("%s: %w: an exhibit needs the word of seven, and the servers %v gave none (%s)",
		place, ErrTooFewServers, slices.Collect(lacking.All()), example)
}
