package salvage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/protocol/verdict"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// servers answers with the true key shares, as far as a lie leaves them. A lie that returns false makes its server silent.
type servers struct {
	*fixture.World
	lie func(server int, answer *wire.Salvaged) bool
}

func (s servers) Cluster() *trust.Cluster { return s.World.Cluster }

func (s servers) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	for _, shown := range question.(*wire.AskSalvage).Checkpoints {
		c, err := chain.ParseCheckpoint(shown)
		if err != nil {
			return err
		}
		answer := new(wire.Salvaged)
		answer.KeyShare, _, _ = c.Unwrap(server, s.Servers[server].Keys[0].Unwrap)
		if s.lie != nil && !s.lie(server, answer) {
			<-ctx.Done()
			return context.Cause(ctx)
		}
		if err := each(wire.Frame{Kind: answer.Kind(), Body: answer.Append(nil)}); err != nil {
			return err
		}
	}
	return nil
}

func text(seq uint64) string { return fmt.Sprintf("entry %d", seq) }

// seal returns some epochs of two batches with one entry each.
func seal(h *fixture.Host, epochs int) (records []spool.Record) {
	for range epochs {
		c := h.Begin()
		records = append(records, spool.Record{Stream: h.Stream(), Epoch: c.Epoch, Checkpoint: c.Append(nil)})
		for _, end := range []chain.End{chain.More, chain.Turn} {
			b := h.Batch(end, []byte(text(h.Tip.NextSeq)))
			records = append(records, spool.Record{Stream: h.Stream(), Epoch: c.Epoch, Header: b.SignedHeader, Ciphertext: slices.Clone(b.Codeword.Ciphertext())})
		}
	}
	return records
}

// spooled returns the files of a real spool that has some states and records.
func spooled(t *testing.T, records []spool.Record, states ...spool.State) fstest.MapFS {
	dir := t.TempDir()
	s, _, err := spool.Open(durable.OS, dir, 1<<20)
	must(t, err)
	for left := records; len(left) > 0; {
		places, err := s.Append(left, nil)
		must(t, err)
		left = left[len(places):]
	}
	must(t, errors.Join(s.Save(states), s.Close()))
	names, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	folder := fstest.MapFS{}
	for _, name := range names {
		data, err := os.ReadFile(name)
		must(t, err)
		folder[filepath.Base(name)] = &fstest.MapFile{Data: data}
	}
	return folder
}

// run fails the test if an entry comes out that was not sealed.
func run(t *testing.T, s servers, folder fstest.MapFS) (numbers []uint64, report *Report, err error) {
	_, grant := s.Investigator("web-*")
	report, err = Salvage(t.Context(), Job{Spool: folder, Grant: grant, Client: s, Patience: time.Minute}, func(e verdict.Entry, _ Fate) error {
		if e.Host != "web-1" || string(e.Data) != text(e.Seq) {
			t.Errorf("entry %d of %s is %q", e.Seq, e.Host, e.Data)
		}
		numbers = append(numbers, e.Seq)
		return nil
	})
	return numbers, report, err
}

func TestLiarsNeitherSpoilNorDelayASalvage(t *testing.T) {
	w := fixture.New()
	const epochs = wire.MaxSalvaged + 1
	h := w.Enroll("web-1", 1)
	folder := spooled(t, seal(h, epochs))
	synctest.Test(t, func(t *testing.T) {
		lie := func(server int, answer *wire.Salvaged) bool {
			switch server {
			case 0, 1:
				answer.KeyShare[0]++
			case 2:
				answer.Withheld = wire.WithheldAsCut
			}
			return server < 7
		}
		began := time.Now()
		_, report, err := run(t, servers{w, lie}, folder)
		must(t, err)
		if !slices.Equal(report.Runs, []Run{{h.Stream(), 1, 2 * epochs, Salvaged}}) || time.Since(began) > 0 {
			t.Errorf("after %v it has %+v", time.Since(began), report.Runs)
		}

		// Three servers cannot make it give up for good, and the silent are waited for only once.
		lie = func(server int, answer *wire.Salvaged) bool {
			if server < 3 {
				answer.Withheld = wire.WithheldAsCut
			}
			return server < 6
		}
		_, report, err = run(t, servers{w, lie}, folder)
		must(t, err)
		if !slices.Equal(report.Runs, []Run{{h.Stream(), 1, 2 * epochs, Unanswered}}) || time.Since(began) > time.Minute {
			t.Errorf("after %v it has %+v", time.Since(began), report.Runs)
		}
	})
}

// The emitter has removed the file with the checkpoint, which it then has only in its state.
func TestTheStateOpensAnEpochThatBeganInAnEarlierFile(t *testing.T) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	records := slices.Concat(seal(h, 1), seal(w.Enroll("db-1", 1), 1))
	state := spool.State{Stream: h.Stream(), Position: chain.Position{Epoch: 1, Index: 1}, Checkpoint: records[0].Checkpoint}
	numbers, report, err := run(t, servers{World: w}, spooled(t, records[2:], state))
	must(t, err)
	if !slices.Equal(numbers, []uint64{2}) || report.Unknown > 0 || len(report.Damage) > 0 || !slices.Equal(report.Others, []string{"db-1"}) {
		t.Errorf("it gives %v, and reports %+v", numbers, report)
	}
}

// The file with the first checkpoint is gone. That is damage only if the state has not passed its epoch.
func TestSavedBatchesThatOutliveTheirCheckpointAreNoDamage(t *testing.T) {
	w := fixture.New()
	h := w.Enroll("web-1", 1)
	records := seal(h, 2)
	state := spool.State{Stream: h.Stream(), Position: chain.Position{Epoch: 2}, Checkpoint: records[3].Checkpoint}
	numbers, report, err := run(t, servers{World: w}, spooled(t, records[2:], state))
	must(t, err)
	if !slices.Equal(numbers, []uint64{3, 4}) || report.Unknown > 0 {
		t.Errorf("beside the state, it has salvaged %v: %+v", numbers, report)
	}
	_, report, err = run(t, servers{World: w}, spooled(t, records[2:]))
	must(t, err)
	if report.Unknown != 1 {
		t.Errorf("without the state, it says %+v", report)
	}
}

// An intruder can write frames with good checksums.
func TestAChangedRecordIsNotSalvaged(t *testing.T) {
	w := fixture.New()
	for name, change := range map[string]func(*spool.Record){
		"the ciphertext": func(r *spool.Record) { r.Ciphertext[20]++ },
		"the number":     func(r *spool.Record) { r.Header.FirstSeq++ },
		"the signature":  func(r *spool.Record) { r.Header.Signature[0]++ },
	} {
		records := seal(w.Enroll("web-1", 1), 2)
		change(&records[2])
		numbers, report, err := run(t, servers{World: w}, spooled(t, records))
		must(t, err)
		isReported := report.Unknown > 0 || slices.ContainsFunc(report.Runs, func(r Run) bool { return r.Fate == Spoiled })
		if !slices.Equal(numbers, []uint64{1, 3, 4}) || !isReported {
			t.Errorf("with a change of %s it gives %v, and reports %+v", name, numbers, report)
		}
	}
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	w := fixture.New()
	folder := spooled(t, seal(w.Enroll("web-1", 1), 2))
	names, err := folder.Glob("*.log")
	must(t, err)
	log := folder[names[0]].Data
	for at := 0; at < len(log) && slices.Max(log[at:]) > 0; at += 97 {
		log[at] ^= 1
		numbers, report, err := run(t, servers{World: w}, folder)
		must(t, err)
		if len(numbers) < 2 || len(report.Damage) != 1 {
			t.Fatalf("with byte %d changed it gives %v, and reports %+v", at, numbers, report)
		}
		log[at] ^= 1
	}

	folder["0.log"] = &fstest.MapFile{Mode: os.ModeNamedPipe}
	folder["copy.log"] = folder[names[0]]
	numbers, report, err := run(t, servers{World: w}, folder)
	if err != nil || len(numbers) != 4 || len(report.Damage) != 1 {
		t.Errorf("beside a pipe and a copy it gives %v, and reports %+v (%v)", numbers, report, err)
	}
}

func TestASpoolWithNothingToSalvageIsAnError(t *testing.T) {
	w := fixture.New()
	for name, folder := range map[string]fstest.MapFS{
		"empty":              {},
		"of another cluster": spooled(t, seal(fixture.New().Enroll("web-1", 1), 1)),
		"of another host":    spooled(t, seal(w.Enroll("db-1", 1), 1)),
	} {
		if _, _, err := run(t, servers{World: w}, folder); err == nil {
			t.Errorf("one that is %s passes", name)
		}
	}
}

// naming adds statements to servers. Each names the enrollment that it is given, and the others are silent.
type naming struct {
	servers
	named []*trust.Enrollment
}

func (n naming) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	asked, isForStatement := question.(*wire.AskStatement)
	if !isForStatement {
		return n.servers.Ask(ctx, server, question, each)
	}
	if server >= len(n.named) {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	answer := &wire.Statement{Statement: chain.Statement{Question: asked.Question, Server: uint8(server), ClusterDigest: n.World.Cluster.Digest(),
		State: chain.Ready, NamesEnrollments: true, Lives: []chain.Life{{Life: 1, Epochs: chain.Only(1), Enrollment: n.named[server].Digest()}}}}
	answer.Sign(n.World.Cluster.ID(), n.Servers[server].Keys[0].Sign)
	return each(wire.Frame{Kind: answer.Kind(), Body: answer.Append(nil)})
}

func TestARegistrarsThiefCannotPassASpoolOffAsTheHosts(t *testing.T) {
	w := fixture.New()
	registrar := w.AddRegistrar("provisioning", "web-*")
	host, thief := registrar.Enroll("web-1", 1), registrar.Enroll("web-1", 1)
	_, grant := w.Investigator("web-*")
	client := naming{servers{World: w}, slices.Concat(slices.Repeat([]*trust.Enrollment{thief.Enrollment}, 3), slices.Repeat([]*trust.Enrollment{host.Enrollment}, 4))}
	for sealer, want := range map[*fixture.Host]Fate{host: Salvaged, thief: Unnamed} {
		job := Job{Spool: spooled(t, seal(sealer, 1)), Grant: grant, Client: client, Patience: time.Minute}
		synctest.Test(t, func(t *testing.T) {
			var fates []Fate
			report, err := Salvage(t.Context(), job, func(_ verdict.Entry, fate Fate) error {
				fates = append(fates, fate)
				return nil
			})
			must(t, err)
			if !slices.Equal(fates, []Fate{want, want}) || !slices.Equal(report.Runs, []Run{{host.Stream(), 1, 2, want}}) {
				t.Errorf("the entries have the fates %v, and the report %+v, want %v", fates, report.Runs, want)
			}
		})
	}
}
