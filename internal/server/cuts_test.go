package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// asPeer returns a client with the last server's identity.
func (b *bench) asPeer() *wire.Client {
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsServer(b.Servers[9].Keys[0].Sign))
	b.t.Cleanup(client.Close)
	return client
}

func (b *bench) publishCuts(server int, cuts ...*trust.Cut) error {
	var values []trust.Cut
	for _, cut := range cuts {
		values = append(values, *cut)
	}
	return b.asPeer().PublishCuts(b.t.Context(), server, values)
}

func (b *bench) mustPublish(server int, cuts ...*trust.Cut) {
	b.t.Helper()
	if err := b.publishCuts(server, cuts...); err != nil {
		b.t.Fatal(err)
	}
}

// statedCut returns the cut in a server's statement about a host's first life, and the server's state.
func (b *bench) statedCut(server int, host string) (*trust.Cut, chain.State) {
	b.t.Helper()
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	var statement wire.Statement
	question := &wire.AskStatement{Question: chain.Question{Host: host, Window: chain.Whole}}
	if err := client.AskOne(b.t.Context(), server, question, &statement); err != nil {
		b.t.Fatal(err)
	}
	if len(statement.Lives) == 0 {
		return nil, statement.State
	}
	return statement.Lives[0].Cut, statement.State
}

// kindsInAnswer returns the kinds of the frames with which a server answers a peer.
func (b *bench) kindsInAnswer(server int, question wire.Message) (kinds []wire.Kind) {
	b.t.Helper()
	err := b.asPeer().Ask(b.t.Context(), server, question, func(f wire.Frame) error {
		kinds = append(kinds, f.Kind)
		return nil
	})
	if err != nil {
		b.t.Fatal(err)
	}
	return kinds
}

func isSameCut(a, b *trust.Cut) bool { return a != nil && a.Signature == b.Signature }

// A cutLife is a host with two epochs that are to be cut, and one that is kept.
type cutLife struct {
	*fixture.Host
	thief         *fixture.Host // has the keys from before the first epoch
	expired, kept []any
	cut           *trust.Cut
}

func (b *bench) newCutLife(name string) *cutLife {
	h := b.Enroll(name, 1)
	life := &cutLife{Host: h, thief: clone(h)}
	life.expired = slices.Concat(epoch(h, 1, chain.Turn), epoch(h, 1, chain.Turn))
	life.kept = epoch(h, 1, chain.Stop)
	life.cut = h.CutAt(life.kept[0].(*chain.Checkpoint))
	return life
}

func (b *bench) writeLife(life *cutLife, servers []int) {
	b.t.Helper()
	b.write(life.Host, servers, slices.Concat(life.expired, life.kept)...)
}

// obeys fails unless a server holds what the cut keeps, and neither holds nor takes anything below.
func (b *bench) obeys(server int, life *cutLife) {
	b.t.Helper()
	b.eventually("it holds what is kept", func() bool { return b.missing(server, life.Stream(), life.kept) == 0 })
	if held := len(life.expired) - b.missing(server, life.Stream(), life.expired); held > 0 {
		b.t.Errorf("server %d serves %d records from below the cut", server, held)
	}
	for _, offered := range []any{life.expired[0], clone(life.thief).Begin()} {
		refusal := b.dial(life.Host, server).refuses(wire.CodeExpired, offered)
		if !isSameCut(refusal.Cut, life.cut) {
			b.t.Errorf("server %d refuses with the cut %+v", server, refusal.Cut)
		}
	}
}

func TestOneCopyOfACutReachesAllServers(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all)
	openLine := b.dial(life.Host, 0)
	openLine.takes(life.expired[0])

	b.mustPublish(0, life.cut)
	openLine.refuses(wire.CodeExpired, life.expired[1]) // although its epoch is still in memory
	for _, server := range all {
		b.eventually("the cut has spread", func() bool {
			cut, _ := b.statedCut(server, "web-1")
			return isSameCut(cut, life.cut)
		})
		b.obeys(server, life)
	}
	b.write(life.Host, all, epoch(life.Host, 1, chain.Stop)...)

	b.stop(all...)
	b.start(all...)
	b.obeys(0, life)
}

func TestOnlyTheAuthoritysHighestCutCounts(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	life := b.newCutLife("web-1")
	b.writeLife(life, all[:1])

	raised := *life.cut
	raised.Epoch = trust.WholeLife
	foreign := fixture.New().Enroll("web-1", 1).CutWhole()
	for _, forged := range []*trust.Cut{&raised, foreign} {
		refusal, _ := errors.AsType[*wire.Error](b.publishCuts(0, forged))
		if refusal == nil || refusal.Code != wire.CodeInvalid {
			t.Fatalf("a forged cut got %v", refusal)
		}
	}
	if b.missing(0, life.Stream(), life.expired) > 0 {
		t.Fatal("a forged cut has deleted something")
	}

	lower := life.CutAt(life.expired[2].(*chain.Checkpoint))
	b.mustPublish(0, life.cut, lower)
	b.mustPublish(0, lower)
	b.obeys(0, life)
}

// The authority was restored from a backup, and has given the life's number out again.
func TestACutLifesNumberIsNotTakenByAnotherEnrollment(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	life := b.newCutLife("web-1")
	b.mustPublish(0, life.cut)
	twin := b.Enroll("web-1", 1)
	twin.Tree.EraseThrough(10)
	twin.Tip = life.Tip
	refusal := b.dial(twin, 0).refuses(wire.CodeExpired, twin.Begin())
	if !isSameCut(refusal.Cut, life.cut) {
		t.Errorf("the refusal has the cut %+v", refusal.Cut)
	}
}

// A server that misses a peer's ping only hides what is cut, and still lists it to peers (R33). On this clock none is late.
func TestEveryAnswerThatLeavesOutWhatWasCutCarriesTheCut(t *testing.T) {
	onSimulatedTime(t, testEveryAnswerThatLeavesOutWhatWasCutCarriesTheCut)
}

func testEveryAnswerThatLeavesOutWhatWasCutCarriesTheCut(t *testing.T, b *bench) {
	b.start(all...)
	life, gone := b.newCutLife("web-1"), b.newCutLife("web-2")
	b.writeLife(life, all[:1])
	b.writeLife(gone, all[:1])
	b.mustPublish(0, life.cut, gone.CutWhole())

	id := life.Stream()
	fetch := func(stream chain.Stream, epochs chain.Range) wire.Message {
		return &wire.Fetch{Stream: stream, Epochs: epochs, Indexes: chain.Everything, Want: wire.Checkpoints}
	}
	for _, c := range []struct {
		question wire.Message
		want     []wire.Kind
	}{
		{&wire.AskOutlines{Stream: id, Epochs: chain.Everything}, []wire.Kind{wire.KindCut, wire.KindListed}},
		{&wire.AskOutlines{Stream: id, Epochs: chain.Only(3)}, []wire.Kind{wire.KindListed}},
		{fetch(id, chain.Everything), []wire.Kind{wire.KindCut, wire.KindHeldCheckpoint}},
		{fetch(id, chain.Only(2)), []wire.Kind{wire.KindCut}},
		{fetch(gone.Stream(), chain.Everything), []wire.Kind{wire.KindCut}},
		{&wire.AskEpochSizes{Stream: id}, []wire.Kind{wire.KindCut, wire.KindEpochSize}},
		{&wire.AskHeads{}, []wire.Kind{wire.KindListed, wire.KindCut, wire.KindListed, wire.KindMark}},
	} {
		got := b.kindsInAnswer(0, c.question)
		if !slices.Equal(got, c.want) {
			t.Errorf("%T %+v is answered by %v, want %v", c.question, c.question, got, c.want)
		}
	}
}

// One server was away, and one has lost its disk. No peer holds anything of the second
// life, so nothing but the cut itself can tell them of it.
func TestAServerHasItsPeersCutsBeforeItsWordCounts(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	life, gone := b.newCutLife("web-1"), b.newCutLife("web-2")
	b.writeLife(life, all)
	b.writeLife(gone, all)
	b.stop(0)
	b.wipe(1)
	for _, server := range all[2:] {
		b.mustPublish(server, life.cut, gone.CutWhole())
	}

	for _, server := range []int{0, 1} {
		b.start(server)
		b.eventually("it is past starting", func() bool {
			cut, state := b.statedCut(server, "web-2")
			if state != chain.Starting && cut.FirstKept() != trust.WholeLife {
				t.Fatalf("server %d is %v, and states the cut %+v", server, state, cut)
			}
			return state != chain.Starting
		})
		b.ready(server)
		b.obeys(server, life)
		b.dial(gone.Host, server).refuses(wire.CodeExpired, gone.Begin())
	}
}

// Only this server has the cut so far, so its peers could still serve all that lies below.
func TestRepairBringsNothingBackFromBelowACut(t *testing.T) {
	b := newBench(t)
	life := b.newCutLife("web-1")
	b.start(all[1:]...)
	b.writeLife(life, all[1:])
	b.stop(all...)

	disk, err := store.Open(filepath.Join(b.data(0), "store"), store.Options{Owner: store.OwnerOf(b.Cluster.ID(), 0)})
	if err == nil {
		err = errors.Join(disk.AddCuts([]trust.Cut{*life.cut}), disk.Close())
	}
	if err != nil {
		t.Fatal(err)
	}

	// Its peers cannot ask it for the cut, since it takes no calls.
	deaf, err := server.Open(server.Config{Cluster: b.Cluster, Identity: b.Servers[0], Data: b.data(0)})
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	b.start(all[1:]...)
	b.eventually("it is ready", func() bool { return deaf.Status().State == chain.Ready })
	if status := deaf.Status(); status.Unrepaired > 0 || status.BehindEntries > 0 {
		t.Errorf("it misses what was cut: %+v", status)
	}

	// The store hides what is below a cut, so no read would show that repair has stored it.
	if repaired, kept := deaf.RepairedEntries(), life.Tip.NextSeq-life.cut.FirstSeq; repaired > kept {
		t.Errorf("repair has stored %d entries, and the cut keeps %d", repaired, kept)
	}
	// A fetch may also have begun before the cut came.
	stored, err := deaf.KeepRepaired(life.expired[0].(*chain.Checkpoint))
	if stored > 0 || err != nil {
		t.Errorf("a late fetch has stored %d records from below the cut: %v", stored, err)
	}
	deaf.Close()
	b.start(0)
	b.obeys(0, life)
}

func TestPeersWithTheSameCutsExchangeNone(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	template := b.newCutLife("web").cut
	var cuts []*trust.Cut
	for i := range 2*wire.MaxCuts + 1 {
		cut := *template
		cut.Host = fmt.Sprint("web-", i)
		if err := cut.Sign(b.Cluster, b.Authority); err != nil {
			t.Fatal(err)
		}
		cuts = append(cuts, &cut)
	}
	b.mustPublish(0, cuts...)
	if parts := b.kindsInAnswer(0, &wire.AskCuts{}); len(parts) != 3 {
		t.Fatalf("a peer without cuts gets %v", parts)
	}
	b.eventually("the cuts have spread", func() bool {
		return len(b.kindsInAnswer(0, &wire.AskCuts{Unless: b.servers[1].CutsDigest()})) == 0
	})
	if cut, _ := b.statedCut(1, cuts[len(cuts)-1].Host); cut == nil {
		t.Error("the digests agree, and the cuts do not")
	}
}

// playPeers puts a script in the place of all servers but the first. It gives the answers
// to each question or part, which are complete unless they end in an error.
func (b *bench) playPeers(script func(wire.Kind) []wire.Message) {
	ctx := b.t.Context()
	play := func(raw net.Conn, peer int) {
		defer raw.Close()
		context.AfterFunc(ctx, func() { raw.Close() })
		conn, _, err := wire.Accept(raw, wire.AsServer(b.Servers[peer].Keys[0].Sign))
		if err != nil || conn.Send(&wire.Welcome{State: chain.Ready}) != nil {
			return
		}
		for question, err := conn.Receive(); err == nil; question, err = conn.Receive() {
			answers := script(question.Kind)
			if question.Kind == wire.KindAskParts {
				answers = scriptedParts(question, script)
			}
			if question.Kind == wire.KindAskStatus {
				answers = []wire.Message{&wire.Status{State: chain.Ready, ClusterDigest: b.Cluster.Digest()}}
			}
			if len(answers) == 0 || answers[len(answers)-1].Kind() != wire.KindError {
				answers = append(answers, &wire.Done{})
			}
			for _, answer := range answers {
				conn.Send(answer)
			}
		}
	}
	for _, peer := range all[1:] {
		door := b.doors[peer].open(ctx)
		go func() {
			for raw, err := door.Accept(); err == nil; raw, err = door.Accept() {
				go play(raw, peer)
			}
		}()
	}
}

// scriptedParts returns a script's answers to all the parts of a question.
func scriptedParts(frame wire.Frame, script func(wire.Kind) []wire.Message) (answers []wire.Message) {
	var question wire.AskParts
	if err := frame.Decode(&question); err != nil {
		return nil
	}
	send := func(m wire.Message) error {
		answers = append(answers, m)
		return nil
	}
	question.AnswerInOrder(send, func(part wire.Part) error {
		for _, answer := range script(part.Kind()) {
			if refusal, isRefusal := answer.(*wire.Error); isRefusal {
				return refusal
			}
			send(answer)
		}
		return nil
	})
	return answers
}

// listBeforeTheCut returns a peer's list that shows the epochs which are about to be cut.
func (life *cutLife) listBeforeTheCut() *wire.Stretches {
	var held chain.Holdings
	for i := 0; i < len(life.expired); i += 2 {
		checkpoint, batch := life.expired[i].(*chain.Checkpoint), life.expired[i+1].(*chain.Batch)
		held.Add(checkpoint.Epoch, new(checkpoint.LinkedSpan()))
		held.Add(checkpoint.Epoch, new(batch.Span()))
	}
	return &wire.Stretches{Streams: []wire.StreamStretches{{Stream: life.Stream(), Stretches: held.Stretches()}}}
}

// A server with an empty disk has read its peers' lists, and then they get a cut. They no
// longer show the saved checkpoint, which this server may once have signed for (R16).
func TestACutThatComesDuringCatchingUpEarnsARivalNoReceipt(t *testing.T) {
	b := newBench(t)
	life := b.newCutLife("web-1")
	list := life.listBeforeTheCut()
	b.playPeers(func(question wire.Kind) []wire.Message {
		switch question {
		case wire.KindAskStretches:
			return []wire.Message{list}
		case wire.KindAskOutlines:
			return []wire.Message{&wire.Cut{Cut: *life.cut}}
		}
		return nil
	})
	b.start(0)
	b.ready(0)
	refusal := b.dial(life.Host, 0).refuses(wire.CodeExpired, life.thief.Begin())
	if !isSameCut(refusal.Cut, life.cut) {
		t.Errorf("the refusal has the cut %+v", refusal.Cut)
	}
}

// Three peers have clocks that are far behind. The epoch must keep its true age, so that
// a new disk neither hastens its expiry nor puts that off.
func TestARepairedEpochKeepsTheDateThatItHasOnHonestPeers(t *testing.T) {
	b := newBench(t)
	const day = 24 * time.Hour
	behind := [10]time.Duration{0, 400 * day, 400 * day, 400 * day, 30 * day, 30 * day, 30 * day}
	b.tune = func(index int, c *server.Config) {
		c.Now = func() time.Time { return time.Now().Add(-behind[index]) }
	}
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	items := epoch(h, 1, chain.Turn)
	b.write(h, all[:7], items...)
	b.wipe(0)
	b.start(0)
	b.readyAndHolding(0, h.Stream(), items)

	var listed wire.Listed
	if err := b.asPeer().AskOne(t.Context(), 0, &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}, &listed); err != nil {
		t.Fatal(err)
	}
	age := time.Since(time.UnixMicro(listed.Outline.Received))
	if age.Truncate(day) != 30*day {
		t.Errorf("it is dated %v ago", age)
	}
}
