package cutting_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/cutting"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// The real servers are asked in package server's tests. These play a script, so that they can lie.

const (
	lives    = 200 // several questions' worth
	reached  = 500 // by the slowest honest server
	patience = 3 * time.Second
)

var date = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// A player is honest, except where its functions are set.
type player struct {
	list      func(send func(expiry.Reach) error) error
	beforeSig func(*expiry.Answer)
	afterSig  func(*expiry.Answer)
}

func nthLife(n int) chain.Stream { return chain.Stream{Host: fmt.Sprintf("web-%09d", n), Life: 1} }

func listing(epoch uint32) func(func(expiry.Reach) error) error {
	return func(send func(expiry.Reach) error) (err error) {
		for n := 0; n < lives && err == nil; n++ {
			err = send(expiry.Reach{Stream: nthLife(n), Unbroken: epoch, PassingOver: epoch, Stop: expiry.AtYoung})
		}
		return err
	}
}

func (p player) answer(w *fixture.World, server int, conn *wire.Conn, question wire.Frame) error {
	own := reached + 100*uint32(disperse.Servers-1-server)
	if question.Kind == wire.KindAskReach {
		if p.list == nil {
			p.list = listing(own)
		}
		return p.list(func(reach expiry.Reach) error { return conn.Send(&wire.Reach{Reach: reach}) })
	}

	token := expiry.Token{1, byte(server)}
	if question.Kind == wire.KindAskToken {
		return conn.Send(&wire.Token{Token: token})
	}

	var q wire.AskConsent
	if err := question.Decode(&q); err != nil {
		return err
	}
	if q.Moment[server] != token {
		return errors.New("the moment lacks its token")
	}
	answer := expiry.Answer{Server: uint8(server), Date: q.Date, ClusterFile: w.Cluster.Digest(), Moment: q.Moment.ID()}
	for _, proposal := range q.Proposals {
		if proposal.Epoch <= own {
			answer.Consents = append(answer.Consents, expiry.Consent{Proposal: proposal, FirstSeq: uint64(proposal.Epoch)})
		}
	}
	if p.beforeSig != nil {
		p.beforeSig(&answer)
	}
	answer.Sign(w.Cluster.ID(), w.Servers[server].Link())
	if p.afterSig != nil {
		p.afterSig(&answer)
	}
	return conn.Send(&wire.Consent{Answer: answer})
}

func (p player) serve(ctx context.Context, w *fixture.World, server int, raw net.Conn) {
	defer raw.Close()
	context.AfterFunc(ctx, func() { raw.Close() })
	conn, _, err := wire.Accept(raw, wire.AsServer(w.Servers[server].Link()))
	if err != nil || conn.Send(&wire.Welcome{State: chain.Ready}) != nil {
		return
	}
	for {
		question, err := conn.Receive()
		if err != nil || p.answer(w, server, conn, question) != nil || conn.Send(&wire.Done{}) != nil {
			return
		}
	}
}

// ask has the first so many servers play the liar.
func ask(t *testing.T, liars int, liar player) (*cutting.Asked, error) {
	var network pipes.Network
	w := fixture.New()
	for server := range disperse.Servers {
		listener := network.Listen(w.Cluster.Servers[server].Address)
		t.Cleanup(func() { listener.Close() })
		var p player
		if server < liars {
			p = liar
		}
		go func() {
			for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
				go p.serve(t.Context(), w, server, raw)
			}
		}()
	}
	client := wire.NewClientOn(network.NewMachine(), w.Cluster, wire.AsServer(w.Servers[9].Link()))
	defer client.Close()
	return cutting.Ask(t.Context(), client, date, patience)
}

// It runs on a fake clock, so that a busy machine cannot make honest servers seem silent.
func TestThreeLiarsHaveNoVetoAndFourStopAllCuts(t *testing.T) {
	hang := func() { time.Sleep(time.Hour) }
	for name, c := range map[string]struct {
		liar  player
		fault string // empty if the lie cannot be told from the truth
	}{
		"silent":          {player{list: func(func(expiry.Reach) error) error { hang(); return nil }}, "answer within"},
		"silent later":    {player{afterSig: func(*expiry.Answer) { hang() }}, "answer within"},
		"hanging up":      {player{list: func(func(expiry.Reach) error) error { return net.ErrClosed }}, "EOF"},
		"listing twice":   {player{list: func(send func(expiry.Reach) error) error { return errors.Join(listing(9)(send), listing(9)(send)) }}, "out of order"},
		"signing nothing": {player{list: listing(1 << 27), beforeSig: func(a *expiry.Answer) { a.Consents = nil }}, ""},
		"signing another checkpoint": {player{beforeSig: func(a *expiry.Answer) {
			for i := range a.Consents {
				a.Consents[i].Checkpoint[0]++
			}
		}}, "differs"},
		"signing badly":   {player{afterSig: func(a *expiry.Answer) { a.Signature[0]++ }}, "signature"},
		"an old file":     {player{beforeSig: func(a *expiry.Answer) { a.ClusterFile[0]++ }}, "another cluster file"},
		"another moment":  {player{beforeSig: func(a *expiry.Answer) { a.Moment[0]++ }}, "another asking"},
		"another's name":  {player{beforeSig: func(a *expiry.Answer) { a.Server = 9 }}, "another server"},
		"adding consents": {player{beforeSig: func(a *expiry.Answer) { a.Consents = append(a.Consents, a.Consents...) }}, "not asked"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(2 * time.Hour) }) // for those that hang
				asked, err := ask(t, 3, c.liar)
				wantAllCut(t, asked, err, c.fault)

				asked, err = ask(t, 4, c.liar)
				if err == nil && len(planOf(t, asked).Cuts) > 0 {
					t.Error("six servers have made a cut")
				}
				if err == nil && len(asked.Answers.Obstacles) != lives {
					t.Errorf("nothing is cut, and only %d lives are listed", len(asked.Answers.Obstacles))
				}
			})
		})
	}
}

func TestAListThatNeverEndsIsBrokenOff(t *testing.T) {
	t.Parallel()
	drip := func(send func(expiry.Reach) error) (err error) {
		for n := 0; err == nil; n++ {
			err = send(expiry.Reach{Stream: nthLife(n)})
			time.Sleep(10 * time.Millisecond)
		}
		return err
	}
	asked, err := ask(t, 3, player{list: drip})
	wantAllCut(t, asked, err, "after the others")
}

func planOf(t *testing.T, asked *cutting.Asked) *expiry.Plan {
	plan, err := expiry.NewPlan(asked.Cluster, asked.Answers, date.Add(asked.Cluster.Retention()))
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// wantAllCut demands the cuts of the seven honest servers, and a fault for each liar alone.
func wantAllCut(t *testing.T, asked *cutting.Asked, err error, wantFault string) {
	t.Helper()
	if err != nil {
		t.Fatal(err, asked.Faults)
	}
	plan := planOf(t, asked)
	if len(plan.Cuts) != lives || len(asked.Answers.Obstacles) > 0 {
		t.Fatalf("%d cuts, and %d obstacles", len(plan.Cuts), len(asked.Answers.Obstacles))
	}
	for _, cut := range plan.Cuts {
		if cut.Epoch != reached {
			t.Fatalf("%s is cut at %d", cut.Host, cut.Epoch)
		}
	}
	for server := range disperse.Servers {
		fault := errors.Join(asked.Faults[server], plan.Faults[server])
		shouldBeNamed := server < disperse.Liars && wantFault != ""
		if (fault != nil) != shouldBeNamed || shouldBeNamed && !strings.Contains(fault.Error(), wantFault) {
			t.Errorf("server %d has the fault %v", server, fault)
		}
	}
}
