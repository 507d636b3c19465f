package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// savedBySeven saves lines on servers 0-6 only, and then destroys the host, so
// that nothing but repair can bring them to the others.
func savedBySeven(t *testing.T, lines int) (*cluster.Cluster, []byte) {
	c := labtest.Create(t, "web-1")
	must(t, c.Start(t.Context(), 0, 1, 2, 3, 4, 5, 6))
	var sent []byte
	for run := range 3 {
		var input []byte
		for i := range lines / 3 {
			input = fmt.Appendf(input, "%d %d %s\n", run, i, rand.Text())
		}
		if out := labtest.Emit(t, c, "web-1", bytes.NewReader(input)); out.Exit != 0 {
			t.Fatalf("emit: exit %d: %s", out.Exit, out.Stderr)
		}
		sent = append(sent, input...)
	}
	must(t, os.RemoveAll(c.Host("web-1")))
	return c, sent
}

func TestAllTenDisksAreReplacedInTurnAndThreeServersThenLie(t *testing.T) {
	t.Parallel()
	c, sent := savedBySeven(t, 30_000)
	must(t, c.Start(t.Context(), 7, 8, 9))
	for _, n := range cluster.All() {
		err := c.Wipe(n)
		if err == nil {
			err = c.Start(t.Context(), n)
		}
		if err == nil {
			err = c.WaitReady(t.Context(), n)
		}
		must(t, err)
	}
	must(t, c.StartHostile(t.Context(), "mixed", 0, 4, 6))
	if out := labtest.Rebuild(t, c, "web-1", "--format", "raw"); out.Exit != 0 || !bytes.Equal(out.Stdout, sent) {
		t.Fatalf("exit %d, %d of %d bytes: %s", out.Exit, len(out.Stdout), len(sent), out.Stderr)
	}
}

func TestRepairGoesOnAfterKillsAndItsSharesAreRight(t *testing.T) {
	t.Parallel()
	c, sent := savedBySeven(t, 600_000)
	for pause := 50 * time.Millisecond; pause < 400*time.Millisecond; pause += 50 * time.Millisecond {
		must(t, c.Start(t.Context(), 7, 8, 9))
		time.Sleep(pause)
		must(t, c.Stop(7, 8, 9))
	}
	must(t, c.Up(t.Context()))
	must(t, c.Stop(1, 2, 3, 4, 5, 6))
	// Four servers cannot testify to the end of the stream, but they hold all of it.
	if out := labtest.Rebuild(t, c, "web-1", "--format", "raw"); out.Exit != 3 || !bytes.Equal(out.Stdout, sent) {
		t.Fatalf("exit %d, %d of %d bytes: %s", out.Exit, len(out.Stdout), len(sent), out.Stderr)
	}
}
