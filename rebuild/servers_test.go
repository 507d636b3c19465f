package rebuild

import (
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// listen returns a world whose servers' ports are bound.
func listen(t *testing.T) (*fixture.World, []net.Listener) { return listenAs(t, fixture.New) }

func listenWithoutAgreement(t *testing.T) (*fixture.World, []net.Listener) {
	return listenAs(t, fixture.NewWithoutAgreement)
}

func listenAs(t *testing.T, newWorld func(addresses ...string) *fixture.World) (*fixture.World, []net.Listener) {
	t.Parallel()
	var listeners []net.Listener
	var addresses []string
	for range disperse.Servers {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
	}
	return newWorld(addresses...), listeners
}

// serve starts ten real servers that received each epoch's batches when the last was sealed, or as much later as its seenAfter says.
func (s *script) serve(t *testing.T, cluster *trust.Cluster, listeners []net.Listener) *Investigator {
	var serving sync.WaitGroup
	for i, l := range listeners {
		dir := t.TempDir()
		disk, err := store.Open(filepath.Join(dir, "store"), store.Options{Owner: store.OwnerOf(cluster.ID(), i)})
		check(t, err)
		var records []store.Record
		for _, e := range s.epochs {
			r := store.Record{Stream: s.Stream(), Epoch: e.checkpoint.Epoch, Received: e.checkpoint.Time + e.seenAfter, Checkpoint: e.checkpoint}
			records, r.Checkpoint = append(records, r), nil
			for _, b := range e.batches {
				r.Share, r.Received = fixture.ShareOf(b, i), e.batches[len(e.batches)-1].MaxTime+e.seenAfter
				records = append(records, r)
			}
		}
		check(t, errors.Join(disk.Append(records), disk.Close()))
		one, err := server.Open(server.Config{Cluster: cluster, Identity: s.World.Servers[i], Data: dir})
		check(t, err)
		serving.Go(func() {
			one.Serve(t.Context(), l)
			one.Close()
		})
	}
	t.Cleanup(serving.Wait)
	v := newInvestigator(machine.Real{}, s.World.Cluster, s.key, s.grant)
	t.Cleanup(func() { v.Close() })
	return v
}

func (v *Investigator) awaitReady(t *testing.T) {
	for i := 0; i < disperse.Servers; time.Sleep(20 * time.Millisecond) {
		var status wire.Status
		if check(t, v.client.AskOne(t.Context(), i, &wire.AskStatus{}, &status)); status.State == chain.Ready {
			i++
		}
	}
}

func (v *Investigator) outcome(t *testing.T, req Request, began func()) *outcome {
	t.Helper()
	o := new(outcome)
	req.Host, req.Apart, req.Evidence = "web-1", o.setApart, writerFunc(func(b []byte) (int, error) {
		if o.evidence.Len() == 0 && began != nil {
			began()
		}
		return o.evidence.Write(b)
	})
	var err error
	o.Report, err = v.Rebuild(t.Context(), req, o.each)
	check(t, err)
	o.sameOffline(t, v.client.Cluster())
	return o
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// The host wrote 100 days ago, was off, and wrote again today. Its old epochs
// expire between the servers' statements and the reading (R33).
func TestExpiryOvertakesARebuild(t *testing.T) {
	w, listeners := listen(t)
	s, today := newScript(w, "web-1"), time.Now().Add(-time.Minute)
	s.Now = today.AddDate(0, 0, -100).UnixMicro()
	s.dated(chain.Turn).dated(chain.Turn).dated(chain.Stop)
	cut := s.cutAt(3)
	s.Now = today.UnixMicro()
	v := s.epoch(chain.Stop).serve(t, w.Cluster, listeners)
	expired := func() {
		for server := range disperse.Servers {
			check(t, v.client.PublishCuts(t.Context(), server, []trust.Cut{*cut}))
		}
	}
	v.outcome(t, Request{}, expired).is(t, "intact; valid 13-24; expired 1-12; stopped 19")
	v.outcome(t, Request{From: 5, To: 14}, nil).is(t, "intact; valid 13-14; expired 5-12")
	v.outcome(t, Request{Since: today}, nil).is(t, "intact; valid 19-24; stopped 19")
}

// Epoch numbers may jump, also across pages of outlines. Only a thief makes them
// jump, so each such place is an open end, but every entry is found.
func TestSparseEpochs(t *testing.T) {
	w, listeners := listen(t)
	s := newScript(w, "web-1")
	for _, epoch := range []uint32{1, 2048, 2049, 4500} {
		s.Tree.EraseThrough(epoch - 1)
		s.dated(chain.Turn)
	}
	v := s.dated(chain.Stop).serve(t, w.Cluster, listeners)
	v.outcome(t, Request{}, nil).is(t, "open; valid 1-30; open-end 7; open-end 19")
	for i, e := range s.epochs {
		first, sealed := e.checkpoint.FirstSeq, time.UnixMicro(e.checkpoint.Time)
		want := "intact; valid" + ranges([]Entry{{Seq: first}})
		if followsJump := first == 7 || first == 19; followsJump {
			want = fmt.Sprintf("open; valid %d-%d; open-end %d", first, first, first)
		}
		v.outcome(t, Request{From: first, To: first}, nil).is(t, want)
		if v.outcome(t, Request{Since: sealed, Until: sealed.Add(time.Millisecond)}, nil).is(t, want); t.Failed() {
			t.Fatalf("in epoch %d of %d", i+1, len(s.epochs))
		}
	}
}

func TestGrantsThatDoNotAllowIt(t *testing.T) {
	w, listeners := listen(t)
	s := newScript(w, "web-1").epoch(chain.Stop)
	revoked := w.Cluster.Successor()
	revoked.Revoked = []trust.Key{s.grant.Link}
	check(t, revoked.Sign(w.Authority))
	try := func(v *Investigator, req Request) error {
		defer v.Close()
		_, err := v.Rebuild(t.Context(), req, func(Entry) error { return nil })
		return err
	}
	req := Request{Host: "web-1"}
	// Only the servers know of the revocation.
	if err := try(s.serve(t, revoked, listeners), req); !errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("revoked: %v", err)
	}
	key, grant := w.Investigator("db-*")
	if err := try(newInvestigator(machine.Real{}, w.Cluster, key, grant), req); err == nil || !strings.Contains(err.Error(), "does not cover web-1") {
		t.Errorf("not covered: %v", err)
	}
	key, grant = w.Investigator("*")
	for name, file := range map[string]string{"no receipts": "text", "damaged": "-----BEGIN SHARDWITNESS RECEIPTS-----\nAAAA\n-----END SHARDWITNESS RECEIPTS-----\n"} {
		if err := try(newInvestigator(machine.Real{}, w.Cluster, key, grant), Request{Host: "web-1", Receipts: []byte(file)}); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	grant.NotAfter = time.Now().Add(-time.Hour).Truncate(time.Second)
	check(t, grant.Sign(w.Cluster, w.Authority))
	if err := try(newInvestigator(machine.Real{}, w.Cluster, key, grant), req); !errors.Is(err, trust.ErrExpired) {
		t.Errorf("expired: %v", err)
	}
	six := s.lastSaved()
	six[0].Receipts = six[0].Receipts[1:]
	if _, err := verdict.NewFold(verdict.Parameters{Cluster: w.Cluster, Question: chain.Question{Host: "web-1"}, LastSaved: six}, verdict.Options{}); err == nil {
		t.Error("six receipts were taken for proof of saving")
	}
}

// A stalling listener stops once in the middle of an answer, when its allowance
// of bytes runs out, and stays silent on that connection.
type stalling struct {
	net.Listener
	allowance *atomic.Int64
}

type stallingConn struct {
	net.Conn
	allowance *atomic.Int64
}

func (l stalling) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return stallingConn{c, l.allowance}, err
}

func (c stallingConn) Write(b []byte) (int, error) {
	if left := c.allowance.Add(-int64(len(b))); left < 0 && left+int64(len(b)) >= 0 {
		_, err := io.Copy(io.Discard, c.Conn)
		return 0, errors.Join(net.ErrClosed, err)
	}
	return c.Conn.Write(b)
}

func TestOneStallOfANeededServerLosesNothing(t *testing.T) {
	w, listeners := listen(t)
	var allowance atomic.Int64
	listeners[0] = stalling{listeners[0], &allowance}
	allowance.Store(-1) // not yet
	s := newScript(w, "web-1")
	for range 400 {
		s.epoch(chain.Turn)
	}
	v := s.serve(t, w.Cluster, listeners)
	v.awaitReady(t)
	for _, l := range listeners[disperse.Needed:] {
		l.Close()
	}
	time.Sleep(200 * time.Millisecond) // for their connections to close
	allowance.Store(950 << 10)         // well into the rebuild, after its first answers
	v.Patience = 3 * time.Second
	o := v.outcome(t, Request{}, nil)
	if allowance.Load() >= 0 || o.Entries != 2400 {
		t.Fatalf("%d of 2400 entries came back, with an allowance of %d left: %+v", o.Entries, allowance.Load(), o.Findings)
	}
}
