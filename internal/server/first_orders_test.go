package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/catchup"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// restartSilentAbout starts some servers again, which then leave one kind of question unanswered.
func (b *bench) restartSilentAbout(kind wire.Kind, servers ...int) {
	story := &hostile.Story{Honest: true, Manner: func(question wire.Kind) hostile.Manner {
		if question == kind {
			return hostile.Silent
		}
		return hostile.Prompt
	}}
	b.stories = map[int]*hostile.Story{}
	for _, server := range servers {
		b.stories[server] = story
	}
	b.stop(servers...)
	b.start(servers...)
}

// R16. The server has missed a cut and a revocation, and no peer gives it a list.
func TestAServerVotesOnceItHasItsPeersOrdersAndBeforeItHasTheirLists(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		gone, revoked, h := b.newCutLife("web-1"), b.Enroll("web-2", 1), b.Enroll("web-3", 1)
		b.writeLife(gone, all)
		b.write(h, all, epoch(h, 1, chain.Turn)...)
		for n := uint64(0); !catchup.IsFarBehind(0, n); n++ {
			other := b.Enroll(fmt.Sprint("db-", n), 1)
			b.write(other, []int{0}, other.Begin())
		}
		b.stop(0)
		for _, server := range all[1:] {
			b.mustPublish(server, gone.CutWhole())
		}
		revoking := b.Cluster.Successor()
		revoking.Revoked = []trust.Key{revoked.Enrollment.Link}
		if err := revoking.Sign(b.Authority); err != nil {
			t.Fatal(err)
		}
		for _, server := range all[1:] {
			if err := b.asPeer().Ask(t.Context(), server, &wire.ClusterFile{File: revoking.Marshal()}, nil); err != nil {
				t.Fatal(err)
			}
		}
		b.restartSilentAbout(wire.KindAskStretches, all[1:]...)
		b.start(0)

		l := b.dial(h, 0)
		l.takes(epoch(h, 2, chain.More)...)
		if b.servers[0].Cluster().Version != revoking.Version {
			t.Error("it has voted without the revocation")
		}
		b.dial(gone.Host, 0).refuses(wire.CodeExpired, gone.Begin())
		if refusal := l.send(&wire.AskHeld{}, chain.Hash{}); refusal == nil || refusal.Reason.Code != wire.CodeLater {
			t.Errorf("it cannot tell how far it is behind, and answers a host that would resend with %v", refusal)
		}
		if state := b.servers[0].Status().State; state != chain.Starting {
			t.Errorf("it is %v", state)
		}
	})
}

func TestTheOrdersOfFivePeersEarnNoVote(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all...)
		h := b.Enroll("web-1", 1)
		b.write(h, all, epoch(h, 1, chain.Turn)...)
		b.stop(0)
		b.restartSilentAbout(wire.KindAskCuts, all[6:]...)
		b.start(0)
		l := b.dial(h, 0)
		offer, _ := l.offerOf(h.Begin(), wire.Urgent)
		l.conn.Send(offer)
		l.conn.SetReadDeadline(time.Now().Add(30 * time.Second))
		if frame, err := l.conn.Receive(); err == nil {
			t.Errorf("it has answered with kind %d", frame.Kind)
		}
	})
}
