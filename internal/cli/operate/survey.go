package operate

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardwitness/shardwitness/internal/census"
	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// exitPartial is the exit code for something that holds of only some servers.
const exitPartial = 3

// A survey asks all ten servers for their status at once.
type survey struct {
	clusterFile, identity string
	timeout               time.Duration
	asksVoting            bool
	triesDisks            bool
	warned                sync.Once
}

// An answer is what one server claims, or why it said nothing.
type answer struct {
	wire.Status
	voting  wire.Voting   // zero unless the survey asks for it, and the server has agreement
	about   wire.About    // likewise
	account *wire.Account // nil unless the survey asks for it
	err     error
}

func (s *survey) addFlags(cmd *cobra.Command, timeout time.Duration) {
	command.ClusterFlag(cmd, &s.clusterFile)
	command.IdentityFlagFor(cmd, &s.identity, "the `DIR` of any server, host or investigator of the cluster")
	cmd.Flags().DurationVar(&s.timeout, "timeout", timeout, "how long to wait for a server")
}

// connect returns a client that starts from the given cluster file.
func (s *survey) connect() (*wire.Client, error) {
	given, id, err := command.LoadClusterAndIdentity(s.clusterFile, s.identity)
	if err != nil {
		return nil, err
	}
	me, err := command.CredentialsOf(given, id)
	if err != nil {
		return nil, err
	}
	return wire.NewClient(given, me), nil
}

func (s *survey) warnIfStale(cmd *cobra.Command, given, newest *trust.Cluster) {
	if newest.Supersedes(given) {
		s.warned.Do(func() {
			command.Say(cmd, "%s has version %d, and the servers have version %d: get a fresh copy.", s.clusterFile, given.Version, newest.Version)
		})
	}
}

// run returns the answers, and the cluster files that came to light.
func (s *survey) run(cmd *cobra.Command) (trust.Known, []answer, error) {
	client, err := s.connect()
	if err != nil {
		return trust.Known{}, nil, err
	}
	given := client.Cluster()
	defer client.Close()
	answers := make([]answer, disperse.Servers)
	s.ask(cmd.Context(), client, answers, func(int) bool { return true })
	newest := client.Cluster()
	s.warnIfStale(cmd, given, newest)
	if newest != given {
		s.ask(cmd.Context(), client, answers, func(i int) bool {
			was, is := given.Servers[i], newest.Servers[i]
			return was.Address != is.Address || was.Current() != is.Current()
		})
	}
	if err := cmd.Context().Err(); err != nil {
		return trust.Known{}, nil, errors.New("interrupted")
	}
	return client.Known(), answers, deniedByFour(answers)
}

func (s *survey) ask(ctx context.Context, client *wire.Client, answers []answer, wanted func(server int) bool) {
	var asking sync.WaitGroup
	for i := range answers {
		if wanted(i) {
			asking.Go(func() { answers[i] = s.askServer(ctx, client, i) })
		}
	}
	asking.Wait()
}

func askStatus(ctx context.Context, client *wire.Client, server int) answer {
	var status wire.Status
	if err := client.AskOne(ctx, server, &wire.AskStatus{}, &status); err != nil {
		return answer{err: err}
	}
	return answer{Status: status}
}

func (s *survey) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, s.timeout, fmt.Errorf("no answer within %s", s.timeout))
}

// askServer gives a server the whole timeout to answer at all, and then as long again for the
// further questions. So the number of those does not decide whether a distant server is reached.
func (s *survey) askServer(ctx context.Context, client *wire.Client, server int) answer {
	if err := machine.AwaitLookUp(ctx, client.Cluster().Servers[server].Address); err != nil {
		return answer{err: err}
	}
	reaching, cancel := s.withTimeout(ctx)
	defer cancel()
	a := askStatus(reaching, client, server)
	if a.err != nil || !s.asksVoting {
		return a
	}

	ctx, cancel = s.withTimeout(ctx)
	defer cancel()
	err := client.AskOne(ctx, server, &wire.AskVoting{}, &a.voting)
	if err == nil {
		err = client.AskOne(ctx, server, &wire.AskAbout{}, &a.about)
	}
	var account wire.Account
	if err == nil {
		err = client.AskOne(ctx, server, &wire.AskAccount{TryDisk: s.triesDisks}, &account)
	}
	if err != nil {
		return answer{err: err}
	}
	a.account = &account
	return a
}

// deniedByFour tells a bad identity from three liars that only say so.
func deniedByFour(answers []answer) error {
	var failures census.Failures
	for server, a := range answers {
		failures[server] = a.err
	}
	return refusalIn(failures)
}

func refusalIn(failures census.Failures) error {
	if denial := failures.Denial(); denial != nil {
		return fmt.Errorf("the servers refuse this identity: %w", denial)
	}
	return nil
}
