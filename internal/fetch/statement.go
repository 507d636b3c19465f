package fetch

import (
	"context"
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var (
	errTwoStatements = fmt.Errorf("more than one statement: %w", ErrJunk)
	errNotAnAnswer   = fmt.Errorf("its statement is not a signed answer to the question: %w", ErrJunk)
)

// Statement asks a server for its statement. It returns only one that answers the question and
// that the server has signed, so a liar cannot pass off another server's, or an old one.
func (f *Fetcher) Statement(ctx context.Context, server int, question chain.Question) (*chain.Statement, error) {
	for {
		clusterBefore := f.client.Cluster()
		statement, err := f.askStatement(ctx, server, question)
		if err == nil || f.client.Cluster() == clusterBefore {
			return statement, err
		}
		// The newer cluster file may have the server's keys.
	}
}

func (f *Fetcher) askStatement(ctx context.Context, server int, question chain.Question) (*chain.Statement, error) {
	var answer *wire.Statement
	keep := func(frame wire.Frame) error {
		if answer != nil {
			return errTwoStatements
		}
		answer = new(wire.Statement)
		return frame.Decode(answer)
	}
	err := f.Ask(ctx, Request{Server: server, Part: &wire.AskStatement{Question: question}, Each: keep})
	if err != nil {
		return nil, err
	}
	if answer == nil {
		return nil, fromServer(server, errNotAnAnswer)
	}
	if err := f.CheckStatement(server, question, &answer.Statement); err != nil {
		return nil, err
	}
	return &answer.Statement, nil
}

// CheckStatement is the check that Statement makes, for a caller who has used Ask.
func (f *Fetcher) CheckStatement(server int, question chain.Question, s *chain.Statement) error {
	cluster := f.client.Cluster()
	isAnswer := s.Question == question && int(s.Server) == server
	if !isAnswer || !f.checker.Verify(s, cluster, cluster.Version) {
		return fromServer(server, errNotAnAnswer)
	}
	return nil
}

// Checker returns what remembers the signatures of the statements that f has checked.
func (f *Fetcher) Checker() *chain.StatementChecker { return &f.checker }
