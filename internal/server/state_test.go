package server_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// statesInAnswer asks a server some parts in one question, and returns the states of the marks that come.
func (b *bench) statesInAnswer(server int, parts ...wire.Part) (states []chain.State) {
	b.t.Helper()
	client := wire.NewClient(b.Cluster, wire.AsInvestigator(b.Investigator("*")))
	defer client.Close()
	err := client.Ask(b.t.Context(), server, &wire.AskParts{Parts: parts}, func(f wire.Frame) error {
		if f.Kind != wire.KindMark {
			return nil
		}
		var mark wire.Mark
		err := f.Decode(&mark)
		states = append(states, mark.State)
		return err
	})
	if err != nil {
		b.t.Fatal(err)
	}
	return states
}

// rot flips a bit wherever a server's files have some bytes.
func (b *bench) rot(server int, target []byte) {
	b.t.Helper()
	flipped := 0
	err := filepath.WalkDir(b.data(server), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, _ := os.ReadFile(path) // a file that has just been replaced has nothing to flip
		at := bytes.Index(contents, target)
		if at < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		flipped++
		_, err = file.WriteAt([]byte{contents[at] ^ 1}, int64(at))
		return err
	})
	if err != nil || flipped == 0 {
		b.t.Fatalf("%d files were damaged: %v", flipped, err)
	}
}

// R24. The fetch itself finds the damage, and leaves the share out.
func TestAFetchThatMeetsDamageSaysThatItsServerIsNotReady(t *testing.T) {
	b := newBench(t)
	p, h := &past{b: b}, b.Enroll("web-1", 1)
	p.epochs(h, 10)
	p.start(all...)

	fetch := &wire.Fetch{Stream: h.Stream(), Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers | wire.Data, Assumed: chain.Ready}
	var before []chain.State
	b.whileAllAreReady(func() { before = b.statesInAnswer(0, fetch) })
	if len(before) > 0 {
		t.Errorf("a whole server says that it is %v", before)
	}

	b.stop(all[1:]...) // or they might repair it before it is asked
	b.rot(0, p.records[0][1].Share.Data)
	if got := b.statesInAnswer(0, fetch); len(got) == 0 {
		t.Error("the share is denied as if by a ready server")
	}
}

// R24. A rebuild may outlast a server's disk, and still have that server's statement.
func TestTheAnswersOfAServerThatStartsAgainSayThatItIsStarting(t *testing.T) {
	b := newBench(t)
	b.start(0)
	id := b.Enroll("web-1", 1).Stream()
	outlines := &wire.AskOutlines{Stream: id, Epochs: chain.Everything, Assumed: chain.Ready}
	fetch := &wire.Fetch{Stream: id, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Headers, Assumed: chain.CatchingUp}
	for _, parts := range [][]wire.Part{{outlines}, {fetch}, {outlines, fetch}} {
		want := slices.Repeat([]chain.State{chain.Starting}, len(parts))
		if got := b.statesInAnswer(0, parts...); !slices.Equal(got, want) {
			t.Errorf("the answer to %d parts has the states %v", len(parts), got)
		}
	}
}
