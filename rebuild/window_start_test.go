package rebuild

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A spread is ten servers that answer from memory. Each holds all of a script, except what
// is on its way: that has reached only some of them.
type spread struct {
	*script
	reached      map[chain.Position]disperse.Set
	receiptsFile []*chain.LastSaved // which the investigator has

	withholding disperse.Set // list what is on its way, and give none of it
	denying     disperse.Set // hold and give all, but state that nothing reaches the window
	boasting    disperse.Set // state that they hold the last position
	failing     disperse.Set // are honest, and go down once they have given their outlines

	isOut  func(wire.Part) bool // unless it is nil, the servers are down for the parts that it picks
	stayUp disperse.Set         // even then

	lastThreeTake   time.Duration // for each answer, beyond what the others do
	allArrivesAfter time.Duration // if it is not zero, all ten hold everything from then on
	began           time.Time
	// arrivesAtFetch has the further holders of what is on its way, as the first fetch after some time finds them.
	arrivesAtFetch map[chain.Position]disperse.Set
	fetchAfter     time.Duration
	hasFetched     atomic.Bool

	runLength int // if it is not zero, batches are stored in runs of so many, and only those that are asked for are sent

	dateOf       func(server int, e *epoch) int64 // unless it is nil, when a server says that it got an epoch
	needsRebuild bool                             // the last audit found a sign
}

func (s *spread) Cluster() *trust.Cluster              { return s.World.Cluster }
func (s *spread) Known() trust.Known                   { return trust.Known{Own: s.World.Cluster} }
func (s *spread) LearnFile(context.Context, int) error { return nil }

func (s *spread) Ask(_ context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	time.Sleep(time.Duration(server+1) * time.Microsecond) // they answer in order
	if server >= disperse.Quorum && s.lastThreeTake > 0 {
		time.Sleep(s.lastThreeTake)
	}
	send := func(m wire.Message) error { return each(wire.Frame{Kind: m.Kind(), Body: m.Append(nil)}) }
	return question.(*wire.AskParts).AnswerInOrder(send, func(part wire.Part) error {
		isOut := s.isOut != nil && s.isOut(part) && !s.stayUp.Has(server)
		if isOut || s.silent.Has(server) {
			return errOutage
		}
		switch q := part.(type) {
		case *wire.AskStatement:
			return send(s.statement(server, q.Question))
		case *wire.AskOutlines:
			for _, outline := range s.outlines(server) {
				if !q.Epochs.Has(outline.Epoch) {
					continue
				}
				if err := send(&wire.Listed{Stream: q.Stream, Outline: outline}); err != nil {
					return err
				}
			}
		case *wire.Fetch:
			return s.fetch(server, q, send)
		}
		return nil
	})
}

func (s *spread) holds(server int, p chain.Position) bool {
	holders, isOnItsWay := s.reached[p]
	hasArrived := s.allArrivesAfter > 0 && time.Since(s.began) > s.allArrivesAfter
	if s.hasFetched.Load() {
		holders |= s.arrivesAtFetch[p]
	}
	return !isOnItsWay || hasArrived || holders.Has(server)
}

func (s *spread) outlines(server int) (outlines []chain.Outline) {
	for _, e := range s.epochs {
		number := e.checkpoint.Epoch
		if e.lacking.Has(server) || !s.holds(server, at(number, 0)) {
			continue
		}
		outline := chain.Outline{Epoch: number}
		if last := len(outlines) - 1; last >= 0 && outlines[last].Epoch == number {
			outline, outlines = outlines[last], outlines[:last] // it is a rival
		}
		outline.Received = max(outline.Received, e.checkpoint.Time)
		if s.dateOf != nil {
			outline.Received = s.dateOf(server, e)
		}
		outline.Add(e.checkpoint.Span())
		for _, b := range e.batches {
			if s.holds(server, at(number, b.Index)) {
				outline.Add(b.Span())
			}
		}
		outlines = append(outlines, outline)
	}
	return outlines
}

func (s *spread) statement(server int, q chain.Question) wire.Message {
	life := chain.Life{Life: 1}
	for _, outline := range s.outlines(server) {
		life.Epochs = chain.Range{First: 1, Last: outline.Epoch}
		life.LastIndex = outline.Last()
		for _, span := range outline.Spans {
			if s.denying.Has(server) || !q.Window.Reached(&span) {
				continue
			}
			if life.Start == 0 {
				life.Start = outline.Epoch
			}
			if q.Window.Touches(&span) {
				life.Touched = []chain.Range{{First: life.Start, Last: outline.Epoch}}
			}
		}
	}
	if s.boasting.Has(server) {
		last := s.epochs[len(s.epochs)-1]
		life.Epochs.Last, life.LastIndex = last.checkpoint.Epoch, uint32(len(last.batches))
	}
	m := &wire.Statement{Statement: chain.Statement{Question: q, Server: uint8(server),
		ClusterDigest: s.World.Cluster.Digest(), State: chain.Ready, Lives: []chain.Life{life}}}
	m.Sign(s.World.Cluster.ID(), s.World.Servers[server].Link())
	return m
}

func (s *spread) fetch(server int, q *wire.Fetch, send func(wire.Message) error) error {
	if time.Since(s.began) >= s.fetchAfter {
		s.hasFetched.Store(true)
	}
	if s.failing.Has(server) {
		return errors.New("connection refused")
	}
	for _, e := range s.epochs {
		number := e.checkpoint.Epoch
		_, isOnItsWay := s.reached[at(number, 0)]
		if !q.Epochs.Has(number) || e.lacking.Has(server) || !s.holds(server, at(number, 0)) || isOnItsWay && s.withholding.Has(server) {
			continue
		}
		answers := []wire.Message{&wire.HeldCheckpoint{Checkpoint: e.raw, KeyShare: &e.keyShares[server]}}
		var shares []chain.Share
		for _, b := range e.batches {
			if q.Want&wire.Headers == 0 || !s.holds(server, at(number, b.Index)) {
				continue
			}
			share := fixture.ShareOf(b, server)
			if q.Want&wire.Data == 0 {
				share.Data = nil
			}
			shares = append(shares, share)
		}
		for len(shares) > 0 {
			n := chain.RunLen(shares)
			isAskedFor := true
			if s.runLength > 0 {
				n = min(n, s.runLength)
				isAskedFor = shares[0].Index <= q.Indexes.Last && q.Indexes.First <= shares[n-1].Index
			}
			if isAskedFor {
				answers = append(answers, &wire.HeldRun{Epoch: number, Run: chain.AppendRun(nil, shares[:n])})
			}
			shares = shares[n:]
		}
		for _, m := range answers {
			if err := send(m); err != nil {
				return err
			}
		}
	}
	return nil
}

// An unhurried run begins a moment after the seventh statement, so that all ten are in, as
// they are for any life but a host's first.
type unhurried struct{ *run }

func (u unhurried) Begin(cluster *trust.Cluster, question chain.Question) error {
	time.Sleep(time.Millisecond)
	return u.run.Begin(cluster, question)
}

func (s *spread) ask(t *testing.T, window chain.Window, isAudit bool) *outcome {
	o := new(outcome)
	synctest.Test(t, func(t *testing.T) {
		s.began = time.Now()
		defer time.Sleep(time.Second) // for the answers that nobody waited for
		g := gather.New(s, DefaultPatience)
		defer g.Close()
		r := &run{each: o.each, isAudit: isAudit, params: verdict.Parameters{Grant: s.grant, Now: s.Now, LastSaved: s.receiptsFile, TrustsReceipts: s.trustsReceipts}}
		job := gather.Job{Host: "web-1", Window: window, HeadersOnly: isAudit, TrustsReceipts: s.trustsReceipts, Among: 1, Expect: r.expect}
		if !isAudit {
			r.key, r.req.Evidence, job.KeepCiphertext = s.key, &o.evidence, true
		}
		heard, err := g.Run(t.Context(), job, unhurried{r})
		check(t, err)
		o.Report, err = r.finish(heard)
		check(t, err)
		_, s.needsRebuild = r.fold.RebuildFrom()
	})
	return o
}

// An honest host has saved 70 epochs, with the entries 1 to 420, on all ten servers. Its epochs
// 71 and 72 are on their way. At most three servers lie, so no window may be damaged (R35).
func TestAWindowThatBeginsInWhatIsOnItsWayIsNotDamaged(t *testing.T) {
	s := host(t)
	for range 70 {
		s.dated(chain.Turn)
	}
	s.begin().ahead(0, chain.More).ahead(0, chain.Turn) // 421 to 426
	s.begin()
	inEpoch71 := times(s.epochs[70].batches[0].MinTime, math.MaxInt64)

	const four = disperse.Set(0b1111)
	onItsWay := func(lastCheckpoint disperse.Set) map[chain.Position]disperse.Set {
		return map[chain.Position]disperse.Set{at(71, 0): four, at(71, 1): 0, at(71, 2): 0, at(72, 0): lastCheckpoint}
	}
	cutOff := map[chain.Position]disperse.Set{at(71, 0): four, at(71, 1): four, at(71, 2): four, at(72, 0): four}
	for name, c := range map[string]struct {
		servers *spread
		window  chain.Window
		isAudit bool
	}{
		"rebuild --from, and one liar lists a checkpoint that it does not give": {
			&spread{script: s, reached: onItsWay(disperse.Everyone), withholding: 0b1}, numbers(423, math.MaxUint64), false},
		"rebuild --from, the host reaches four servers, and one of them lies about the window": {
			&spread{script: s, reached: cutOff, denying: 0b1}, numbers(423, math.MaxUint64), false},
		"audit --since, the host reaches four servers, and one of them lies about the window": {
			&spread{script: s, reached: cutOff, denying: 0b1}, inEpoch71, true},
		"audit --since, three liars list a checkpoint, and its one honest holder goes down": {
			&spread{script: s, reached: onItsWay(disperse.Everyone), withholding: 0b111, failing: 0b1000}, inEpoch71, true},
	} {
		t.Run(name, func(t *testing.T) {
			if whole := c.servers.ask(t, chain.Whole, c.isAudit); whole.Verdict != Open || whole.Entries < 420 {
				t.Fatalf("the whole stream is %s", whole)
			}
			o := c.servers.ask(t, c.window, c.isAudit)
			if o.Verdict == Damaged {
				t.Errorf("an honest host is %s", o)
			}
			for _, f := range o.Findings {
				if f.First <= 420 && f.LastMissing() > 0 {
					t.Errorf("entries that all ten servers hold are named as missing: %s %d-%d", f.Kind, f.First, f.LastMissing())
				}
			}
		})
	}
}

// Three liars and one honest server list the checkpoint of epoch 3, and none of them shows it. The
// host's receipts are for epoch 2, which all ten hold, so it must be read and not called truncated.
func TestAWindowWhoseFirstEpochNobodyShowsIsNotDamaged(t *testing.T) {
	s := host(t).dated(chain.Turn).dated(chain.Turn)
	receipts := s.lastSaved()
	s.begin()
	servers := &spread{script: s, receiptsFile: receipts, withholding: 0b111, failing: 0b1000}
	servers.reached = map[chain.Position]disperse.Set{at(3, 0): 0b1111}
	if o := servers.ask(t, times(s.Now+1, math.MaxInt64), false); o.Verdict == Damaged {
		t.Errorf("an honest host is %s", o)
	}
}
