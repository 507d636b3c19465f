package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/investigate/gather"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

func TestNoListCountsWhileAFileIsBeingCopiedIn(t *testing.T) {
	b := newBench(t)
	h := b.Enroll("web-1", 1)
	b.start(all...)
	b.ready(all...)
	b.write(h, all, h.Begin(), h.Batch(chain.Stop, []byte("saved")))
	b.stop(all...)

	rests := map[*os.File][]byte{}
	for _, i := range all {
		logs, _ := filepath.Glob(filepath.Join(b.data(i), "store", "log", "*.log"))
		segments, _ := filepath.Glob(filepath.Join(b.data(i), "store", "segments", "*.segment"))
		for _, path := range append(logs, segments...) {
			whole, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			copying, err := os.Create(path)
			if err != nil {
				t.Fatal(err)
			}
			defer copying.Close()
			rests[copying] = whole
		}
	}
	b.start(all...)
	list := func() (lives, heard int) {
		g := gather.New(b.asInvestigator("*"), time.Second)
		defer g.Close()
		ends, heard, _ := g.ListStreams(t.Context(), everyHost)
		return len(ends), heard
	}
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(100 * time.Millisecond) {
		if lives, heard := list(); heard > 0 {
			t.Fatalf("%d servers count in a list of %d lives", heard, lives)
		}
	}

	for copying, rest := range rests {
		if _, err := copying.Write(rest); err != nil {
			t.Fatal(err)
		}
		copying.Close()
	}
	b.eventually("the life is listed", func() bool {
		lives, heard := list()
		return lives == 1 && heard >= 7
	})
}
