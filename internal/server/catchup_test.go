package server_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func TestSixServersAcknowledgeNothingAndSevenDo(t *testing.T) {
	b := newBench(t)
	b.start(all[:6]...)
	h := b.Enroll("web-1", 1)
	l := b.dial(h, 0)
	c := h.Begin()
	m, _ := l.offerOf(c, wire.Urgent)
	l.conn.Send(m)
	l.conn.SetReadDeadline(time.Now().Add(time.Second))
	if f, err := l.conn.Receive(); err == nil || b.servers[0].Status().State != chain.Starting {
		t.Fatalf("a server that has heard five peers answered with kind %d", f.Kind)
	}
	b.start(9)
	b.ready(0, 1, 2, 3, 4, 5, 9)
	b.write(h, []int{0, 9}, c)
}

func TestRunningServersFetchWhatTheyNeverGot(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	b.ready(all...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 5, chain.Turn), epoch(h, 3, chain.More))
	b.write(h, all[:4], items...)
	b.write(h, []int{4}, items[0], items[2], items[5])
	for _, i := range all[4:] {
		b.eventually("repair", func() bool { return b.missing(i, h.Stream(), items) == 0 })
	}
}

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 20, chain.Turn), epoch(h, 1, chain.Stop), epoch(h, 4, chain.More))
	b.write(h, all[:7], items...)
	b.start(all[7:]...)
	for _, i := range all {
		b.wipe(i)
		b.start(i)
		b.ready(i)
		if n := b.missing(i, h.Stream(), items); n > 0 {
			t.Fatalf("server %d says it is ready, and lacks %d of %d", i, n, len(items))
		}
	}
}

func TestAnOldDiskDoesNotAcknowledgeARival(t *testing.T) {
	b := newBench(t).withOldHosts()
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	c := h.Begin()
	b.write(h, all[:7], c)
	b.stop(6)
	old := t.TempDir()
	if err := os.CopyFS(old, os.DirFS(b.data(6))); err != nil {
		t.Fatal(err)
	}
	b.start(6)
	thief := clone(h)
	batch, rival := h.Batch(chain.More, []byte("true")), thief.Batch(chain.More, []byte("false"))
	// Too few peers hold it for repair, so only their votes keep the rival out.
	b.write(h, []int{0, 1, 6}, c, batch)
	b.wipe(6)
	if err := os.CopyFS(b.data(6), os.DirFS(old)); err != nil {
		t.Fatal(err)
	}
	b.withRealEchoes(6)
	b.stop(5) // holds server 6 at its first step until the offers are waiting
	b.start(6)
	l := b.dial(h, 6)
	m, _ := l.offerOf(c, wire.Backfill)
	l.conn.Queue(m)
	m, _ = l.offerOf(rival, wire.Urgent)
	l.conn.Send(m)
	b.start(5)
	for range 2 {
		f, err := l.conn.Receive()
		if err != nil || f.Kind == wire.KindAck {
			t.Fatalf("the rival got a receipt, or the connection failed: %v", err)
		}
	}
}

func TestRepairKeepsTheTrueBatchBesideARival(t *testing.T) {
	b := newBench(t)
	b.start(all...)
	h := b.Enroll("web-1", 1)
	c := h.Begin()
	thief := clone(h)
	truth, lies := []any{c, h.Batch(chain.More, []byte("true"))}, []any{c}
	for range 3 {
		lies = append(lies, thief.Batch(chain.More, []byte("false")))
	}
	b.ready(all...)
	b.write(h, all[7:], lies...)
	b.write(h, all[:7], truth...)
	for _, i := range all[7:] {
		b.eventually("the true batch arrives", func() bool { return b.missing(i, h.Stream(), truth) == 0 })
	}
	if b.missing(0, h.Stream(), lies[1:]) != 3 {
		t.Error("a rival that only three peers serve was repaired")
	}
}

func TestRottenRecordsAreRepaired(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 30, chain.Turn), epoch(h, 30, chain.Stop))
	b.write(h, all[:7], items...)
	b.stop(3)
	spoiled := 0
	err := filepath.WalkDir(b.data(3), func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		file, err := os.ReadFile(name)
		for i := 700; i < len(file); i += 9000 {
			file[i]++
			spoiled++
		}
		if err == nil {
			err = os.WriteFile(name, file, 0o600)
		}
		return err
	})
	if err != nil || spoiled == 0 {
		t.Fatalf("spoiled %d bytes: %v", spoiled, err)
	}
	b.start(3)
	b.eventually("repair", func() bool { return b.missing(3, h.Stream(), items) == 0 })
	b.ready(3)
}

func TestAStartingServerAnswersItsPeersFromItsDisk(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	b.write(h, []int{0}, slices.Concat(epoch(h, 2, chain.Turn), epoch(h, 3, chain.Turn))...)
	b.stop(all[:7]...)
	b.start(0)

	peer := wire.NewClient(b.Cluster, wire.AsServer(b.Servers[9].Link()))
	defer peer.Close()
	var list wire.Stretches
	if err := peer.AskOne(t.Context(), 0, &wire.AskStretches{}, &list); err != nil {
		t.Fatal(err)
	}
	if state := b.servers[0].Status().State; state != chain.Starting {
		t.Fatalf("a server without peers is %v", state)
	}
	if len(list.Streams) != 1 || len(list.Streams[0].Stretches) != 1 {
		t.Fatalf("it listed %+v", list)
	}
	got := list.Streams[0].Stretches[0]
	if !got.Whole || got.Epochs != (chain.Range{First: 1, Last: 2}) || got.Index != 3 {
		t.Errorf("it listed %+v", got)
	}
}

// Peers' lists make a server remember outlines. They must not hide later damage.
func TestWhatRotsWhileAServerRunsIsRepaired(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	h := b.Enroll("web-1", 1)
	items := slices.Concat(epoch(h, 30, chain.Turn), epoch(h, 30, chain.Turn), epoch(h, 1, chain.Stop))
	b.write(h, all[:7], items...)
	b.stop(3)
	b.start(3)
	b.ready(3)
	b.eventually("something is lost", func() bool {
		logs, _ := filepath.Glob(filepath.Join(b.data(3), "store", "*", "*"))
		for _, name := range logs {
			if kind := filepath.Ext(name); kind != ".log" && kind != ".segment" {
				continue
			} else if file, err := os.OpenFile(name, os.O_RDWR, 0); err == nil {
				if info, err := file.Stat(); err == nil && info.Size() > 8000 {
					file.WriteAt([]byte("rot"), 4000)
				}
				file.Close()
			}
		}
		return b.missing(3, h.Stream(), items) > 0
	})
	b.eventually("repair", func() bool { return b.missing(3, h.Stream(), items) == 0 })
}
