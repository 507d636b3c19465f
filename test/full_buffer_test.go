//go:build slow

package test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// Four servers are down and the buffer is full, so the host turns away every entry of a window,
// or keeps it waiting. That window must not pass for one in which the host had nothing to say (R25).
func TestAWindowInWhichTheBufferWasFullIsNotJustIntact(t *testing.T) {
	t.Parallel()
	c := labtest.Up(t, "refuses", "waits")
	entry := bytes.Repeat([]byte("x"), 4000)
	open := func(name string) *emitter.Emitter {
		e, err := emitter.Open(t.Context(), emitter.Config{ClusterFile: c.File(), Identities: []string{c.Host(name)}, Buffer: 4 << 20})
		must(t, err)
		must(t, e.WaitOpened(t.Context()))
		return e
	}
	refuses, waits := open("refuses"), open("waits")

	must(t, c.Stop(0, 1, 2, 3))
	logging, stopLogging := context.WithCancel(t.Context())
	defer stopLogging()
	stopped := make(chan struct{}, 2)
	keepLogging := func(log func()) {
		for logging.Err() == nil {
			log()
			time.Sleep(time.Millisecond)
		}
		stopped <- struct{}{}
	}
	go keepLogging(func() { refuses.Hosts()[0].Append(entry) })
	go keepLogging(func() { waits.Hosts()[0].AppendWait(logging, entry) })

	accepted := func() uint64 { return refuses.Stats().Accepted + waits.Stats().Accepted }
	for before := uint64(0); before == 0 || accepted() != before; time.Sleep(2 * time.Second) {
		before = accepted()
	}
	time.Sleep(12 * time.Second)
	since, refusedBefore := time.Now(), refuses.Stats().Refused
	time.Sleep(12 * time.Second)
	until, refused := time.Now(), refuses.Stats().Refused-refusedBefore
	time.Sleep(time.Second)

	must(t, c.Start(t.Context(), 0, 1, 2, 3))
	for _, e := range []*emitter.Emitter{refuses, waits} {
		for before := e.Stats().Accepted; e.Stats().Saved <= before; {
			time.Sleep(100 * time.Millisecond)
		}
	}
	stopLogging()
	<-stopped
	<-stopped
	must(t, errors.Join(refuses.Close(t.Context()), waits.Close(t.Context())))
	must(t, c.WaitReady(t.Context(), cluster.All()...))

	t.Logf("%d entries were refused in the window", refused)
	for _, host := range []string{"refuses", "waits"} {
		out := runAsInvestigator(t, c, rebuildWindow(host, since, until)...)
		if out.Exit == 0 && !bytes.Contains(out.Stderr, []byte(", but ")) {
			t.Errorf("exit 0, and all that is said is: %s", out.Stderr)
		}
	}
}
