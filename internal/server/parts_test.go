package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/server"
	"github.com/shardwitness/shardwitness/internal/server/store"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A partAnswer is what a server has said to one part.
type partAnswer struct {
	frames []wire.Frame
	end    wire.EndPart
}

// askParts puts one question to the first server.
func (b *bench) askParts(client *wire.Client, parts ...wire.Part) []partAnswer {
	b.t.Helper()
	answers := make([]partAnswer, len(parts))
	reader := wire.NewPartReader(len(parts))
	err := client.Ask(b.t.Context(), 0, &wire.AskParts{Parts: parts}, func(f wire.Frame) error {
		number, end, err := reader.Next(f)
		if end != nil {
			answers[number].end = *end
		} else if err == nil && f.Kind != wire.KindBeginPart {
			answers[number].frames = append(answers[number].frames, wire.Frame{Kind: f.Kind, Body: bytes.Clone(f.Body)})
		}
		return err
	})
	if err := errors.Join(err, reader.Done()); err != nil {
		b.t.Fatal(err)
	}
	return answers
}

func (b *bench) asInvestigator(hosts ...string) *wire.Client {
	client := wire.NewClientOn(b.machine, b.Cluster, wire.AsInvestigator(b.Investigator(hosts...)))
	b.t.Cleanup(client.Close)
	return client
}

func fetchAll(h *fixture.Host) *wire.Fetch {
	everything := wire.Checkpoints | wire.KeyShares | wire.Headers | wire.Data
	return &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: everything}
}

func listAll(h *fixture.Host) *wire.AskOutlines {
	return &wire.AskOutlines{Stream: h.Stream(), Epochs: chain.Everything}
}

func stateAll(h *fixture.Host, nonce byte) *wire.AskStatement {
	return &wire.AskStatement{Question: chain.Question{Nonce: [32]byte{nonce}, Host: h.Stream().Host, Window: chain.Whole}}
}

// smallHosts writes one short epoch for each of some hosts, to the first server.
func (b *bench) smallHosts(n int) (hosts []*fixture.Host) {
	for i := range n {
		h := b.Enroll(fmt.Sprint("web-", n-i), 1)
		b.write(h, []int{0}, epoch(h, 2, chain.Turn)...)
		hosts = append(hosts, h)
	}
	return hosts
}

func TestAPartIsToldTheSameAmongOthersAsAlone(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	b.ready(all[:7]...)
	hosts := b.smallHosts(5)
	life := b.newCutLife("web-cut")
	b.writeLife(life, []int{0})
	b.mustPublish(0, life.cut)
	outsideGrant := b.Enroll("db-1", 1)
	b.write(outsideGrant, []int{0}, epoch(outsideGrant, 1, chain.Turn)...)
	hosts = append(hosts, life.Host, outsideGrant, b.Enroll("web-unknown", 1))

	var parts []wire.Part
	for _, h := range hosts {
		headers := &wire.Fetch{Stream: h.Stream(), Epochs: chain.Only(1), Indexes: chain.Only(2), Want: wire.Headers}
		parts = append(parts, fetchAll(h), listAll(h), headers)
	}
	for name, client := range map[string]*wire.Client{"an investigator": b.asInvestigator("web-*"), "a peer": b.asPeer()} {
		told := 0
		for i, shared := range b.askParts(client, parts...) {
			if alone := b.askParts(client, parts[i])[0]; !reflect.DeepEqual(shared, alone) {
				t.Errorf("%s, %+v: among others %+v, and alone %+v", name, parts[i], shared.end, alone.end)
			}
			told += len(shared.frames)

			wantsKeys := i%3 == 0
			mustBeDenied := name == "a peer" && wantsKeys || name != "a peer" && parts[i].About() == "db-1"
			isDenied := shared.end.Failure != nil && shared.end.Failure.Code == wire.CodeDenied && len(shared.frames) == 0
			if isDenied != mustBeDenied {
				t.Errorf("%s, %+v: %d frames and %+v", name, parts[i], len(shared.frames), shared.end)
			}
		}
		if told < 2*len(hosts)-4 {
			t.Errorf("%s was told only %d things", name, told)
		}
	}
}

func TestStatementsShareOneSignatureAndNameNoOtherHost(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	b.ready(all[:7]...)
	var parts []wire.Part
	for i, h := range b.smallHosts(5) {
		parts = append(parts, stateAll(h, byte(i)))
	}
	var first wire.Statement
	for i, answer := range b.askParts(b.asInvestigator("*"), parts...) {
		var m wire.Statement
		if len(answer.frames) != 1 || answer.frames[0].Decode(&m) != nil {
			t.Fatalf("part %d: %+v", i, answer)
		}
		if m.Question != parts[i].(*wire.AskStatement).Question || len(m.Lives) != 1 || !m.Verify(b.Cluster, b.Cluster.Version) {
			t.Errorf("part %d has the statement %+v", i, m)
		}
		if i == 0 {
			first = m
		}
		if m.Signature != first.Signature {
			t.Errorf("part %d has a signature of its own", i)
		}
		if n := bytes.Count(answer.frames[0].Body, []byte("web-")); n != 1 {
			t.Errorf("part %d names %d hosts", i, n)
		}
	}
}

func TestASwollenPartIsHandedBackAndAnsweredAlone(t *testing.T) {
	b := newBench(t)
	b.start(all[:7]...)
	b.ready(all[:7]...)
	small := b.smallHosts(2)
	thief := b.Enroll("a-thief", 1)
	items := []any{thief.Begin()}
	for range 4 {
		items = append(items, thief.Batch(chain.More, make([]byte, chain.MaxEntry)))
	}
	b.write(thief, []int{0}, items...)

	client := b.asInvestigator("*")
	answers := b.askParts(client, fetchAll(small[0]), fetchAll(thief), listAll(thief), fetchAll(small[1]))
	for i, answer := range answers {
		isSwollen := i == 1
		if answer.end.AskAlone != isSwollen || answer.end.Failure != nil || (len(answer.frames) == 0) != isSwollen {
			t.Errorf("part %d: %d frames and %+v", i, len(answer.frames), answer.end)
		}
	}
	if missing := b.missing(0, thief.Stream(), items); missing > 0 {
		t.Errorf("asked alone, %d records are missing", missing)
	}
}

// plantRecords puts records into the first server's store before it starts.
func (b *bench) plantRecords(records []store.Record) {
	b.t.Helper()
	planted, err := store.Open(filepath.Join(b.data(0), "store"), store.Options{Owner: store.OwnerOf(b.Cluster.ID(), 0), FS: b.machine.Disk()})
	if err == nil {
		err = errors.Join(planted.Append(records), planted.Close())
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

// rivalEpochs returns epochs with a rival each. Such an epoch has to be read to be listed.
func rivalEpochs(thief *fixture.Host, epochs int) (records []store.Record) {
	for range epochs {
		c := thief.Begin()
		record := store.Record{Stream: thief.Stream(), Epoch: c.Epoch, Received: thief.Now, Checkpoint: c}
		records = append(records, record)
		record.Checkpoint = nil
		for _, writer := range []*fixture.Host{clone(thief), thief} {
			record.Share = fixture.ShareOf(writer.Batch(chain.Turn, []byte("entry")), 0)
			records = append(records, record)
		}
	}
	return records
}

func TestAPartThatIsSlowToListIsHandedBack(t *testing.T) {
	const epochs = 60
	onSimulatedTime(t, func(t *testing.T, b *bench) {
		thief := b.Enroll("a-thief", 1)
		b.plantRecords(rivalEpochs(thief, epochs))
		disk := &slowDisk{FS: b.machine.Disk()}
		b.tune = func(_ int, c *server.Config) { c.Store.FS = disk }
		b.start(0)
		client := b.asInvestigator("*")
		b.eventually("the server answers", func() bool { return client.AskOne(t.Context(), 0, &wire.AskStatus{}, new(wire.Status)) == nil })

		disk.slow.Store(true)
		defer disk.slow.Store(false)
		answers := b.askParts(client, listAll(thief), listAll(b.Enroll("web-1", 1)))
		ends := []wire.EndPart{answers[0].end, answers[1].end}
		if !slices.Equal(ends, []wire.EndPart{{AskAlone: true}, {}}) {
			t.Errorf("the parts ended with %+v", ends)
		}
		// The whole listing takes three reads an epoch.
		if reads := disk.reads.Load(); reads > epochs {
			t.Errorf("the listing went on for %d reads", reads)
		}
	})
}

// A stuckDisk answers no read while it is told not to.
type stuckDisk struct {
	durable.FS
	isStuck atomic.Bool
	freed   chan struct{}
}

type stuckFile struct {
	durable.File
	disk *stuckDisk
}

func (d *stuckDisk) Open(name string, mode durable.Mode) (durable.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return stuckFile{f, d}, nil
}

func (f stuckFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.isStuck.Load() {
		<-f.disk.freed
	}
	return f.File.ReadAt(b, offset)
}

func TestEveryPartEndsWhileReadsAreStuck(t *testing.T) {
	b := newBench(t)
	thief := b.Enroll("a-thief", 1)
	b.plantRecords(rivalEpochs(thief, 1))
	disk := &stuckDisk{FS: durable.OS, freed: make(chan struct{})}
	b.tune = func(_ int, c *server.Config) { c.Store.FS = disk }
	b.start(0)
	client := b.asInvestigator("*")
	b.eventually("the server answers", func() bool { return client.AskOne(t.Context(), 0, &wire.AskStatus{}, new(wire.Status)) == nil })

	disk.isStuck.Store(true)
	defer close(disk.freed)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	question := &wire.AskParts{Parts: slices.Repeat([]wire.Part{listAll(thief)}, 500)}
	ended := 0
	err := client.Ask(ctx, 0, question, func(f wire.Frame) error {
		if f.Kind == wire.KindEndPart {
			ended++
		}
		if ended == len(question.Parts) {
			return wire.ErrEnough
		}
		return nil
	})
	if err != nil {
		t.Errorf("%d parts ended: %v", ended, err)
	}
}

// R26. A thief's epochs can take longer to list than a rebuild waits, and a rebuild asks for many
// at once. Here they take for ever. They must not leave another host's question without a place.
func TestSlowListingsOfAThiefLeaveAPlaceForAnotherHost(t *testing.T) {
	const questions = 63 // a rebuild keeps the last of its 64 for another host
	b := newBench(t)
	thief := b.Enroll("a-thief", 1)
	b.plantRecords(rivalEpochs(thief, 1))
	disk := &stuckDisk{FS: durable.OS, freed: make(chan struct{})}
	metric := b.watch(func(c *server.Config) {
		c.Store.FS = disk
		c.Limits = budget.Limits{Memory: budget.MinMemory}
	})
	b.start(0)
	client := b.asInvestigator("*")
	b.eventually("the server answers", func() bool { return client.AskOne(t.Context(), 0, &wire.AskStatus{}, new(wire.Status)) == nil })

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	list := func(h *fixture.Host) error {
		return client.Ask(ctx, 0, listAll(h), func(wire.Frame) error { return nil })
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	disk.isStuck.Store(true)
	defer close(disk.freed)
	for range questions {
		asking.Go(func() { list(thief) })
	}
	b.eventually("the thief's questions have come", func() bool { return metric("parts_total") >= questions })
	if err := list(b.Enroll("web-1", 1)); err != nil {
		t.Errorf("the other host's question has failed: %v", err)
	}
}
