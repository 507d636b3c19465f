// Command overhead reads the store of a stopped server, whose folder it is given,
// and prints what a share costs, field by field, and what it would in a thin run.
package main

import (
	"fmt"
	"log"
	"math"
	"os"
	"slices"

	"github.com/shardwitness/shardwitness/internal/chain"
	"github.com/shardwitness/shardwitness/internal/disperse"
	"github.com/shardwitness/shardwitness/internal/store"
)

type tally struct {
	shares, entries, runs, epochs       int
	checkpoints, data, run, none, piece int
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: overhead DATA/store")
	}
	s, err := store.Open(os.Args[1], store.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer s.Close()
	var t tally
	for _, stream := range s.Streams("") {
		if err := t.add(s, stream); err != nil {
			log.Fatal(err)
		}
	}
	t.print()
}

// add joins a stream's shares into the longest runs, as the second merge does.
func (t *tally) add(s *store.Store, stream chain.Stream) error {
	var shares []chain.Share
	all := chain.Range{Last: math.MaxUint32}
	err := s.Read(stream, all, all, true, func(b store.Block) (err error) {
		if b.Checkpoint {
			t.epochs, t.checkpoints = t.epochs+1, t.checkpoints+len(b.Bytes)
			return nil
		}
		shares, err = chain.ParseRun(shares, slices.Clone(b.Bytes))
		return err
	})
	for _, share := range shares {
		t.shares, t.entries, t.data = t.shares+1, t.entries+int(share.Count), t.data+len(share.Data)
	}
	for len(shares) > 0 {
		run := shares[:chain.RunLen(shares)]
		t.runs, t.run = t.runs+1, t.run+len(chain.AppendRun(nil, run))
		t.none += len(chain.AppendThinRun(nil, run, chain.KeepNothing, 0))
		t.piece += len(chain.AppendThinRun(nil, run, chain.KeepPiece, 0))
		shares = shares[len(run):]
	}
	return err
}

func (t *tally) print() {
	codeword, paths := disperse.Encode(make([]byte, disperse.Unit)), 0
	for server := range disperse.Servers {
		paths += 32 * len(codeword.AppendPath(nil, server))
	}
	fmt.Printf("%+v\nbytes a share:\n", *t)
	row := func(name string, bytes int) { fmt.Printf("%8.1f  %s\n", float64(bytes)/float64(t.shares), name) }
	row("data", t.data)
	row("of that, the entries' tags", 16*t.entries/disperse.Needed)
	row("counts, sizes, times, and the heads of runs", t.run-t.data-(32+64)*t.shares)
	row("checkpoints", t.checkpoints)
	row("in all, with a root and a signature", t.run+t.checkpoints)
	row("with paths", t.run+t.checkpoints+paths*t.shares/disperse.Servers)
	row("thin, with pieces", t.piece+t.checkpoints)
	row("thin, with nothing", t.none+t.checkpoints)
}
