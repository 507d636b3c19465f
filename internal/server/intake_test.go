package server_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestOnlyCheckedSharesAreAcknowledged(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c, batch := h.Begin(), h.Batch(chain.More, []byte("one"))
	l := b.dial(h, 2)
	l.refuses(wire.CodeNeedCheckpoint, batch)

	forged := *c
	forged.FirstSeq++
	l.refuses(wire.CodeInvalid, &forged)
	l.takes(c)
	for name, spoil := range map[string]func(*wire.OfferedShare){
		"ticket":                 func(m *wire.OfferedShare) { m.Ticket[0]++ },
		"signature":              func(m *wire.OfferedShare) { m.Share.Signature[0]++ },
		"header":                 func(m *wire.OfferedShare) { m.Share.Index++ },
		"path":                   func(m *wire.OfferedShare) { m.Path[0][0]++ },
		"another server's share": func(m *wire.OfferedShare) { m.Share.Data = batch.Codeword.Share(3) },
	} {
		var share wire.OfferedShare
		share.Set(batch, l.server)
		spoil(&share)
		if r := l.send(offers.Share(l.slots.Of(batch.Checkpoint), wire.Live, &share), batch.Fingerprint); r == nil || r.Reason.Code != wire.CodeInvalid {
			t.Errorf("with a bad %s the answer is %+v", name, r)
		}
	}
	l.takes(batch, batch, c)
}

func TestFirstWriterWinsAlsoAfterARestart(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	oldDisk := clone(h)
	c := h.Begin()
	snapshot := clone(h)
	first, second := h.Batch(chain.More, []byte("true")), h.Batch(chain.More, []byte("true too"))
	late := clone(h)
	overlapping := clone(h)
	overlapping.Tip.NextSeq = 2
	next := h.Begin()
	b.write(h, []int{0}, c, first, second)
	rivalCheckpoint, rivalBatch := oldDisk.Begin(), snapshot.Batch(chain.More, []byte("false"))
	b.dial(h, 0).refuses(wire.CodeRival, overlapping.Begin())
	b.write(h, []int{0}, next)
	overrun := late.Batch(chain.More, []byte("takes a number of the next epoch"))

	for range 2 {
		l := b.dial(h, 0)
		if shown, _ := chain.ParseCheckpoint(l.refuses(wire.CodeRival, rivalCheckpoint).Rival.Checkpoint); shown.Hash() != c.Hash() {
			t.Error("the refusal does not show the checkpoint that is held")
		}
		l.takes(c)
		if shown := l.refuses(wire.CodeRival, rivalBatch).Rival.Header; shown == nil || shown.Fingerprint != first.Fingerprint {
			t.Error("the refusal does not show the header that is held")
		}
		l.refuses(wire.CodeRival, overrun)
		l.takes(first, second)
		b.stop(0)
		b.start(0)
	}
}

func TestAFailedFsyncIsFatalAndAcknowledgesNothing(t *testing.T) {
	b := newBench(t)
	disk := faultfs.New()
	b.tune = func(i int, c *server.Config) {
		if i == 0 {
			c.Store.FS = disk
		}
	}
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	l := b.dial(h, 0)
	l.takes(h.Begin())
	disk.Fail(faultfs.Fault{Step: 1, Persist: true, Halt: true})
	m, _ := l.offerOf(h.Batch(chain.More, []byte("one")), wire.Live)
	l.conn.Send(m)
	l.conn.Send(m) // a duplicate must not slip out ahead of the first copy
	if f, err := l.conn.Receive(); err == nil {
		t.Fatalf("the server answered with a frame of kind %d", f.Kind)
	}
}

func TestRevocationStopsWritesOnOpenConnectionsAndSpreads(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h, other := b.Enroll("web-1", 1), b.Enroll("web-2", 1)
	l := b.dial(other, 5)
	l.takes(h.Begin(), h.Batch(chain.More, []byte("before")))

	next := b.Cluster.Successor()
	next.Revoked = append(next.Revoked, h.Enrollment.Link)
	if err := next.Sign(b.Authority); err != nil {
		t.Fatal(err)
	}
	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	if err := client.Ask(t.Context(), 0, &wire.ClusterFile{File: next.Marshal()}, nil); err != nil {
		t.Fatal(err)
	}
	b.eventually("server 5 hears of it", func() bool { return b.servers[5].Cluster().Version == 2 })
	l.refuses(wire.CodeDenied, h.Batch(chain.More, []byte("after")))
	l.takes(other.Begin())

	b.stop(all...)
	b.start(5) // with the old cluster file
	if _, _, err := wire.Dial(t.Context(), b.Cluster, 5, wire.AsEmitter(h.Key, h.Enrollment)); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Fatalf("after a restart the revoked host gets %v", err)
	}
}

// R22: a receipt for a new life has to show that its server refuses the old one.
func TestANewLifeWaitsForTheRevocationOfTheOld(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 2)
	h.Enrollment.TimesRevoked = 1
	if err := h.Enrollment.Sign(b.Cluster, b.Authority); err != nil {
		t.Fatal(err)
	}
	checkpoint := h.Begin()
	b.dial(h, 0).refuses(wire.CodeLater, checkpoint)

	b.publish(func(next *trust.Cluster) {
		next.Revocations = append(next.Revocations, trust.Revocation{ID: "order", Since: next.Version, Hosts: []string{"web-1"}})
	})
	b.dial(h, 0).takes(checkpoint)
}

// R21, R22: no receipt of a life may come from a server that is behind what its enrollment needs.
func TestALifeWaitsForTheVersionThatItNeeds(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	h.Enrollment.NeededVersion = b.Cluster.Version + 1
	if err := h.Enrollment.Sign(b.Cluster, b.Authority); err != nil {
		t.Fatal(err)
	}
	checkpoint := h.Begin()
	b.dial(h, 0).refuses(wire.CodeLater, checkpoint)

	b.publish(func(*trust.Cluster) {})
	b.dial(h, 0).takes(checkpoint)
}

// The server waits for the news for three seconds (R28), and the peer has to bring it within those.
func TestAServerThatMissedARevocationAsksItsPeersFirst(t *testing.T) {
	onSimulatedTime(t, missARevocation)
}

func missARevocation(t *testing.T, b *bench) {
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	items := []any{h.Begin()}
	b.write(h, []int{0}, items...)
	b.stop(all...)

	key, grant := b.Investigator("*")
	next := b.Cluster.Successor()
	next.Revoked = append(next.Revoked, grant.Link)
	if err := next.Sign(b.Authority); err != nil {
		t.Fatal(err)
	}
	b.start(0)
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(key, grant))
	defer client.Close()
	var asking sync.WaitGroup
	asking.Go(func() {
		client.Ask(t.Context(), 0, &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Want: wire.Checkpoints | wire.KeyShares}, func(wire.Frame) error {
			t.Error("a revoked grant got a key share")
			return nil
		})
	})
	time.Sleep(200 * time.Millisecond) // the question comes before the news
	b.tune = func(_ int, c *server.Config) { c.Cluster = next }
	b.start(1)
	asking.Wait()

	b.stop(all...)
	b.start(0)
	if b.missing(0, h.Stream(), items) > 0 {
		t.Error("a server that reaches no peer keeps its key share from a good grant")
	}
}

func TestKeySharesAreOnlyForAGrantThatCoversTheHost(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	b.write(h, []int{0}, h.Begin())
	_, grant := b.Investigator("*")
	for name, me := range map[string]*wire.Credentials{
		"a peer":                  wire.AsServer(b.Servers[1].Link()),
		"the host":                wire.AsEmitter(h.Key, h.Enrollment),
		"a grant for other hosts": wire.AsInvestigator(b.Investigator("db-*")),
		"a copied grant":          wire.AsInvestigator(b.Servers[1].Link(), grant),
	} {
		client := wire.NewClient(b.Cluster, me)
		err := client.Ask(t.Context(), 0, &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Want: wire.Checkpoints | wire.KeyShares},
			func(wire.Frame) error { return errors.New("it answered") })
		if e, ok := errors.AsType[*wire.Error](err); !ok || e.Code != wire.CodeDenied {
			t.Errorf("%s gets %v", name, err)
		}
		client.Close()
	}
}

func TestAFloodingHostIsRefusedAndItsNeighbourIsNot(t *testing.T) {
	b := newBench(t)
	b.allow(trust.Allowance{Hosts: "*", BytesPerSecond: 160 << 10, Burst: trust.MinAllowanceBurst})
	b.start(all[:7]...)
	loud, quiet := b.Enroll("loud", 1), b.Enroll("quiet", 1)
	l := b.dial(quiet, 0)
	l.takes(loud.Begin())
	var refusal *wire.Refusal
	for end := time.Now().Add(patience); refusal == nil && time.Now().Before(end); {
		refusal = l.offer(loud.Batch(chain.More, make([]byte, chain.MaxEntry)))
	}
	if refusal == nil || refusal.Reason.Code != wire.CodeOverAllowance {
		t.Fatalf("the flood met %+v", refusal)
	}
	l.takes(quiet.Begin(), quiet.Batch(chain.More, []byte("one")))
}

// An epoch is read in one piece, so a thief who could swell one would put the
// saved batches in it out of reach. Idle epochs leave memory as in a restart.
func TestAnEpochStaysBoundedWhenItIsLoadedAgain(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c := h.Begin()
	var fitting []any
	next := h.Batch(chain.More, make([]byte, chain.MaxEntry))
	room := chain.MaxEpochBytes
	for ; int(next.Size) <= room; next = h.Batch(chain.More, make([]byte, chain.MaxEntry)) {
		fitting, room = append(fitting, next), room-int(next.Size)
	}
	last := h.Batch(chain.More, make([]byte, room-100)) // fills the epoch to the byte
	for _, offered := range [][]any{fitting[:1], fitting[1:], {last}, nil} {
		l := b.dial(h, 0)
		l.takes(c)
		l.takes(offered...)
		if len(offered) != 1 {
			l.refuses(wire.CodeInvalid, next)
		}
		b.stop(0)
		b.start(0)
	}
}

// The store keeps an epoch with rivals in another form than others, and must still
// count it. Otherwise a thief could add 16 MiB each time that it leaves memory.
func TestAnEpochWithRivalsStaysBounded(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	b.ready(all...) // one that starts after the first write would rightly refuse the rival (R16)
	h := b.Enroll("web-1", 1)
	c := h.Begin()
	twin := clone(h)
	rivals := []any{h.Batch(chain.More, []byte("one")), twin.Batch(chain.More, []byte("other"))}
	b.write(h, all[:1], c, rivals[0])
	b.write(h, all[5:], c, rivals[1])
	b.eventually("repair has brought in the rival", func() bool { return b.missing(0, h.Stream(), rivals) == 0 })

	l := b.dial(h, 0)
	l.takes(c)
	for range chain.MaxEpochBytes/chain.MaxEntry - 1 {
		l.takes(h.Batch(chain.More, make([]byte, chain.MaxEntry)))
	}
	b.stop(0)
	b.start(0)
	l = b.dial(h, 0)
	l.takes(c)
	l.refuses(wire.CodeInvalid, h.Batch(chain.More, make([]byte, chain.MaxEntry)))
}

// What a restarted server has stored vouches only for the certificates that are the same.
func TestAStoredCheckpointDoesNotVouchForAForgery(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	stored := h.Begin()
	b.write(h, []int{0}, stored)
	next := h.Begin()
	b.stop(0)
	b.start(0)
	l := b.dial(h, 0)
	for _, c := range []*chain.Checkpoint{stored, next} {
		for _, forge := range []func(*chain.Checkpoint){
			func(c *chain.Checkpoint) { c.Signature[0]++ },
			func(c *chain.Checkpoint) { c.Path[0].Signature[0]++ },
			func(c *chain.Checkpoint) { c.Path[len(c.Path)-1].Signature[0]++ },
			func(c *chain.Checkpoint) { c.HeaderKey[0]++ },
		} {
			forged := *c
			forge(&forged)
			l.refuses(wire.CodeInvalid, &forged)
		}
	}
	l.takes(stored, next)
}

// On a narrow link, one large share takes that long to arrive, and would each time that it is sent again.
func TestAShareIsTakenHoweverLongAfterItsCheckpointItArrives(t *testing.T) {
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		b.start(all[:7]...)
		h := b.Enroll("web-1", 1)
		l := b.dial(h, 0)
		l.takes(h.Begin())
		late := h.Batch(chain.Turn, []byte("late"))
		l.takes(h.Begin())
		time.Sleep(20 * time.Second)
		l.takes(late)
		for range 5 { // the connection stays in use, and the open epoch does not
			time.Sleep(20 * time.Second)
			l.takes(late)
		}
		l.takes(h.Batch(chain.More, []byte("later still")))
	})
}
