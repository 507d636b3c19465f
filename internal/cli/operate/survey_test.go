package operate

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/lab/pipes"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// answerFromAfar is a healthy server for one call. Connecting takes three round trips, and each question one.
func answerFromAfar(w *fixture.World, l net.Listener, roundTrip time.Duration) {
	raw, err := l.Accept()
	if err != nil {
		return
	}
	defer raw.Close()
	conn, _, err := wire.Accept(raw, wire.AsServer(w.Servers[0].Link()))
	if err != nil {
		return
	}
	time.Sleep(3 * roundTrip)
	conn.Send(&wire.Welcome{State: chain.Ready, Version: w.Cluster.Version})
	answers := map[wire.Kind]wire.Message{
		wire.KindAskStatus:  &wire.Status{State: chain.Ready},
		wire.KindAskVoting:  &wire.Voting{},
		wire.KindAskAbout:   &wire.About{},
		wire.KindAskAccount: &wire.Account{},
	}
	for question, err := conn.Receive(); err == nil; question, err = conn.Receive() {
		time.Sleep(roundTrip)
		conn.Send(answers[question.Kind])
		conn.Send(&wire.Done{})
	}
}

func TestADistantServerIsReachedAndASilentOneIsNot(t *testing.T) {
	for roundTrip, wantReached := range map[time.Duration]bool{300 * time.Millisecond: true, 450 * time.Millisecond: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			w := fixture.New("10.0.0.1:7400") // a name would be looked up by the real resolver
			var network pipes.Network
			l := network.Listen(w.Cluster.Servers[0].Address)
			defer l.Close()
			go answerFromAfar(w, l, roundTrip)
			defer time.Sleep(time.Hour) // until the server has ended
			client := wire.NewClientOn(network.NewMachine(), w.Cluster, wire.AsInvestigator(w.Investigator("*")))
			defer client.Close()

			s := survey{timeout: 2 * time.Second, asksVoting: true}
			began := time.Now()
			answers := make([]answer, 1)
			s.ask(t.Context(), client, answers, func(int) bool { return true })
			a := answers[0]
			if isReached := a.account != nil; isReached != wantReached {
				t.Errorf("at a round trip of %s, the error is %v", roundTrip, a.err)
			}
			if took := time.Since(began); !wantReached && took != s.timeout {
				t.Errorf("a silent server took %s", took)
			}
		})
	}
}
