package attack

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/cli"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A firewalled machine cannot call one address.
type firewalled struct {
	machine.Real
	blocked string
}

func (m firewalled) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if address == m.blocked {
		return nil, syscall.EHOSTUNREACH
	}
	return m.Real.Dial(ctx, dialer, address)
}

// startOn starts honest servers on some machine.
func (s *site) startOn(t *testing.T, which disperse.Set, on machine.Machine) {
	for i := range which.All() {
		real, err := server.Open(server.Config{Cluster: s.Cluster, Identity: s.Servers[i], Data: s.data(i), Logger: slog.New(slog.DiscardHandler), Machine: on, Probation: time.Nanosecond})
		check(t, err)
		l, err := net.Listen("tcp", s.Cluster.Servers[i].Address)
		check(t, err)
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() { done <- real.Serve(ctx, l) }()
		s.nodes[i] = node{real, sync.OnceFunc(func() {
			cancel()
			<-done
			real.Close()
		})}
	}
}

// replaceIfAllGreen follows the runbook for one of the four honest holders of all that h has
// saved. It waits much longer than repair should take, and touches the disk only if `status`
// shows the full margin. If it does not, the fault is mended first, and then it must.
func (s *site) replaceIfAllGreen(t *testing.T, h *host, disk int, mend func()) {
	time.Sleep(8 * time.Second)
	honest := everyone &^ accomplices
	if !within(10*time.Second, func() bool { return s.areGreen(honest) }) {
		mend()
		eventually(t, "the margin is back", func() bool { return s.areGreen(honest) })
		mend = func() {}
	}
	for i := range laggards.All() {
		t.Logf("server %d holds %d shares, and says %+v", i, len(s.shares(t, i, h.Stream())), s.nodes[i].Status())
	}
	s.wipe(t, disk)
	mend()
	s.waitReady(t, honest)
	time.Sleep(3 * time.Second)
	s.investigator(t).hears(accomplices, denyAll).rebuild(t, whole(h)).is(t, "intact; valid 1-10")
}

// The three servers of one site cannot call server 3. They cannot know what it holds, so
// `status` must not say that saved entries survive three liars and the loss of three more.
func TestAServerThatCannotHearAPeerDoesNotCountTowardsTheMargin(t *testing.T) {
	t.Parallel()
	s := ownSite(t, accomplices)
	s.stop(laggards)
	s.startOn(t, laggards, firewalled{blocked: s.Cluster.Servers[3].Address})
	eventually(t, "the margin is full", func() bool { return s.areGreen(everyone) })
	h := s.host("unheard")
	s.tellPeers(accomplices, h.name(), denyAll)
	h.to = accomplices | holders
	h.epoch(t, 2, chain.Stop)
	h.save(t)
	s.replaceIfAllGreen(t, h, 4, func() {
		s.stop(laggards)
		s.start(t, laggards)
	})
}

// Server 3 fails its peers' fetches for a while, so the three that have missed a saved batch try
// and fail. They know that they lack it, and must not count towards the margin.
func TestAServerThatHasFailedToFetchDoesNotCountTowardsTheMargin(t *testing.T) {
	t.Parallel()
	s := ownSite(t, accomplices)
	eventually(t, "the margin is full", func() bool { return s.areGreen(everyone) })
	h := s.host("unfetched")
	s.tellPeers(accomplices, h.name(), denyAll)
	isHeld := s.holdRepair(servers(3), h.name())
	isHeld.Store(true)
	h.to = accomplices | holders
	h.epoch(t, 2, chain.Stop)
	h.save(t)
	s.replaceIfAllGreen(t, h, 4, func() { isHeld.Store(false) })
}

// No rule can let a server count towards the margin while three liars claim an unsaved batch, and
// withhold it. In one history servers 0 to 2 are those liars. In the other they are honest holders of
// a saved batch, whose fetches fail for a while, and servers 4 to 6 lie that they lack it. The last
// three servers hear the same in both, and in the second one more lost disk would lose the batch.
func TestAnUnsavedBatchThatLiarsWithholdLooksLikeASavedOneThatIsAtRisk(t *testing.T) {
	withholding, denying, lacking := servers(0, 1, 2), servers(4, 5, 6), servers(7, 8, 9)
	for name, wasSaved := range map[string]bool{"unsaved": false, "saved": true} {
		t.Run(name, func(t *testing.T) {
			liars, reached := withholding, withholding|servers(3)
			if wasSaved {
				liars, reached = denying, reached|denying
			}
			s := ownSite(t, liars)
			h := s.host("withheld")
			if wasSaved {
				s.tellPeers(denying, h.name(), denyAll)
			}
			isHeld := s.holdRepair(withholding, h.name())
			isHeld.Store(true)
			s.vouch(everyone, h.name())
			h.to = reached
			h.epoch(t, 1, chain.Stop)
			h.save(t)

			for i := range lacking.All() {
				var status wire.Status
				eventually(t, "the server has tried and failed", func() bool {
					status = s.nodes[i].Status()
					return status.State == chain.Ready && status.Unheard == 0 && status.Unrepaired == 1 && status.BehindEntries == 0
				})
				if status.Unsettled != 1 {
					t.Errorf("server %d lacks a batch that four peers claim, and says %+v", i, status)
				}
			}
			operator, _ := s.enroll(t, "operator")
			eventually(t, "status calls them unconfirmed, and neither confirmed nor lacking", func() bool {
				var table strings.Builder
				cli.Run(t.Context(), []string{"status", "--cluster", s.file, "--identity", operator}, nil, &table, io.Discard)
				rows := strings.Split(table.String(), "\n")[1:]
				for i := range lacking.All() {
					if !strings.Contains(rows[i], " unconfirmed ") {
						return false
					}
				}
				return !strings.Contains(table.String(), "AT RISK")
			})

			// Only the future tells the two apart.
			if wasSaved {
				isHeld.Store(false)
				for i := range lacking.All() {
					eventually(t, "the batch is repaired", func() bool { return s.has(t, i, h.at(1, 1)) })
				}
			}
		})
	}
}

// The lists of a large fleet are half a minute apart. Until the next ones, three servers that
// have missed a saved batch know nothing of it, and `status --wait` must not take their word.
func TestStatusWaitsForListsThatShowAllThatIsSaved(t *testing.T) {
	s := ownSite(t, 0)
	operator, _ := s.enroll(t, "operator")
	waitFor := func(limit time.Duration) (exit int, output string) {
		var printed strings.Builder
		args := []string{"status", "--cluster", s.file, "--identity", operator, "--wait", limit.String()}
		exit = cli.Run(t.Context(), args, nil, &printed, &printed)
		return exit, printed.String()
	}
	eventually(t, "the margin is full", func() bool { return s.areGreen(everyone) })

	// A list that is held is made only when it is let go.
	var held atomic.Int64
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	s.tellPeers(everyone&^laggards, anyHost, &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
		if q == wire.KindAskStretches {
			held.Add(1)
			<-released
		}
		return hostile.Prompt
	}})
	eventually(t, "all lists are held", func() bool { return held.Load() >= disperse.Quorum*(disperse.Servers-1) })
	h := s.host("unlisted")
	h.to = everyone &^ laggards
	h.epoch(t, 2, chain.Stop)
	h.save(t)
	if exit, output := waitFor(2 * time.Second); exit != 3 {
		t.Errorf("three servers lack what is saved, and the exit code is %d:\n%s", exit, output)
	}

	release()
	if exit, output := waitFor(patience); exit != 0 {
		t.Fatalf("the exit code is %d:\n%s", exit, output)
	}
	for i := range laggards.All() {
		if !s.has(t, i, h.at(1, 2)) {
			t.Errorf("the wait has succeeded, and server %d lacks a saved batch", i)
		}
	}
}

// Four servers cannot get a saved batch, although writes go on. While its holders withhold it, nothing shows that it was
// saved. Then seven servers lose another host's epoch, and the last three show that host's word that it was.
func TestStatusFailsWhenItSaysThatSavedEntriesAreAtRisk(t *testing.T) {
	s := ownSite(t, 0)
	operator, _ := s.enroll(t, "operator")
	h := s.host("at risk")
	s.holdRepair(everyone, h.name()).Store(true)
	h.epoch(t, 2, chain.Stop)
	h.save(t)
	expectToFailWith := func(words string) {
		var exit int
		eventually(t, "the table says only: "+words, func() bool {
			var table strings.Builder
			exit = cli.Run(t.Context(), []string{"status", "--cluster", s.file, "--identity", operator}, nil, &table, io.Discard)
			return strings.Contains(table.String(), "Writes go on") && strings.Contains(table.String(), words)
		})
		if exit != 3 {
			t.Errorf("the table says %q, and the exit code is %d", words, exit)
		}
	}

	for i := range disperse.Needed {
		s.wipe(t, i)
	}
	expectToFailWith("cannot be confirmed: wipe no disk")

	lost := s.host("lost")
	isHeld := s.holdRepair(everyone, lost.name())
	isHeld.Store(true)
	for _, end := range []chain.End{chain.Turn, chain.Stop} {
		lost.epoch(t, 2, end)
		lost.save(t)
	}
	for i := range disperse.Quorum {
		s.wipe(t, i)
	}
	isHeld.Store(false)
	expectToFailWith("SAVED ENTRIES ARE AT RISK")
}

// Four servers with new disks can fetch nothing. They know what that means once the host writes again.
func TestServersThatCannotFetchWhatItsHostCallsSavedKnowThatTheyLackIt(t *testing.T) {
	s := ownSite(t, 0)
	operator, _ := s.enroll(t, "operator")
	says := func(words string) {
		eventually(t, "the table says: "+words, func() bool {
			var table strings.Builder
			cli.Run(t.Context(), []string{"status", "--cluster", s.file, "--identity", operator}, nil, &table, io.Discard)
			return strings.Contains(table.String(), words)
		})
	}
	h := s.host("writing")
	isHeld := s.holdRepair(everyone, h.name())
	isHeld.Store(true)
	h.epoch(t, 2, chain.Turn)
	h.save(t)
	for i := range disperse.Needed {
		s.wipe(t, i)
	}
	says("cannot be confirmed: wipe no disk")

	h.epoch(t, 2, chain.Stop)
	h.save(t)
	says("SAVED ENTRIES ARE AT RISK: 4 servers")

	isHeld.Store(false)
	says("survive the loss of 3 more")
}

// A host has died with a batch that reached three honest servers. One liar claims it too, and
// does not answer fetches. The other epochs of that life are not in doubt, and must still expire.
func TestOneLiarCannotKeepAWholeLifeFromBeingCut(t *testing.T) {
	liar := servers(0)
	s := ownSite(t, liar)
	h := s.host("dead")
	for range 3 {
		h.epoch(t, 1, chain.Turn)
	}
	h.epoch(t, 1, chain.More)
	h.save(t)
	s.tellPeers(liar, h.name(), onlyFetches(hostile.HangUp))
	s.vouch(everyone, h.name())
	h.to = servers(0, 1, 2, 3)
	h.batch(perBatch, chain.More)
	h.save(t)

	restarted := servers(4, 5, 6, 7)
	for i := range restarted.All() {
		s.stop(servers(i))
		s.start(t, servers(i))
		s.waitReady(t, servers(i))
	}
	time.Sleep(10 * time.Second)
	var refusing atomic.Int64
	for i := range restarted.All() {
		t.Logf("server %d says %+v", i, s.nodes[i].Status())
		if s.reachOf(t, i, h).Stop == expiry.NotCaughtUp {
			refusing.Add(1)
		}
	}
	if refusing.Load() > disperse.Liars {
		t.Errorf("%d honest servers will consent to no cut of the life at all", refusing.Load())
	}
}

// reachOf asks a server how far it could cut a life, if that were old enough.
func (s *site) reachOf(t *testing.T, server int, h *host) (reach expiry.Reach) {
	client := wire.NewClient(s.Cluster, wire.AsInvestigator(s.Investigator("*")))
	defer client.Close()
	date := time.Now().AddDate(0, 0, -100).Truncate(time.Second)
	check(t, client.Ask(patient(t), server, &wire.AskReach{Date: date}, func(f wire.Frame) error {
		var m wire.Reach
		err := f.Decode(&m)
		if m.Stream == h.Stream() {
			reach = m.Reach
		}
		return err
	}))
	return reach
}
