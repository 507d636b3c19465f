//go:build slow

package test

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/input"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// A trap is a log in which every writer is stuck until it is opened. It stands for any call that hangs.
type trap struct {
	entered chan struct{}
	opened  chan struct{}
}

func (t trap) Write(p []byte) (int, error) {
	select {
	case t.entered <- struct{}{}:
	default:
	}
	<-t.opened
	return len(p), nil
}

// expectStuckInputNoted runs one input, which is to give a warning, and has it stuck there.
func (r *emitRig) expectStuckInputNoted(config input.Config, givesUp bool) {
	log := trap{entered: make(chan struct{}, 1), opened: make(chan struct{})}
	config.Logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	inputs, err := input.Open(config)
	must(r, err)
	defer inputs.Close()
	e, err := emitter.Open(r.Context(), emitter.Config{ClusterFile: r.c.File(), Identities: []string{r.c.Host(r.host)}})
	must(r, err)
	abort, giveUp := context.WithCancel(r.Context())
	defer giveUp()
	stop, stopInputs := context.WithCancel(abort)
	defer stopInputs()
	ended := make(chan error, 1)
	go func() { ended <- inputs.Run(stop, abort, e) }()

	<-log.entered
	if givesUp {
		giveUp()
	}
	time.Sleep(2 * time.Second)
	login := time.Now()
	r.until("a note", func() bool { return len(e.Hosts()[0].UnreadableInputs()) > 0 })
	close(log.opened)
	stopInputs()
	must(r, <-ended)
	must(r, e.Close(r.Context()))
	r.expectUnread(true)
	r.expectWindow(login, 5)
}

// R25. Each input warns of a line that is too long.
func TestAnInputThatIsStuckIsNotRecording(t *testing.T) {
	t.Parallel()
	const tooLong = "y\n"
	follower := func(givesUp bool) func(*emitRig) {
		return func(r *emitRig) {
			r.appendTo("app.log", "a\n"+largestEntry+tooLong)
			r.expectStuckInputNoted(input.Config{Follow: []string{r.path("app.log")}}, givesUp)
		}
	}
	runOnHosts(t, map[string]func(*emitRig){
		"file":          follower(false),
		"file-given-up": follower(true),
		"stdin": func(r *emitRig) {
			r.expectStuckInputNoted(input.Config{Stdin: strings.NewReader(largestEntry + tooLong)}, false)
		},
		"idle": func(r *emitRig) {
			sockets, err := os.MkdirTemp("", "") // the test's own folder may be too long a name for one
			must(r, err)
			defer os.RemoveAll(sockets)
			r.appendTo("app.log", "")
			r.start("--stdin", "--follow", r.path("app.log"), "--relp", ":0", "--http", ":0", "--otlp", ":0",
				"--syslog", "tcp://:0", "--syslog", "udp://:0", "--syslog", "unix://"+sockets+"/log")
			r.send("udp", r.address("syslog udp"), "a")
			r.untilSaved(1)
			time.Sleep(longDelay)
			r.stop()
			r.expectTroubles(r.expect("a"))
		},
	})
}

func TestAStopLeavesAnInputThatIsStuckBehind(t *testing.T) {
	t.Parallel()
	r := newEmitRig(t, labtest.Up(t, "web"), "web")
	r.appendTo("app.log", "a\n"+largestEntry+"y\nb\n")
	log := trap{entered: make(chan struct{}, 1), opened: make(chan struct{})}
	wake := sync.OnceFunc(func() { close(log.opened) })
	defer wake()
	inputs, err := input.Open(input.Config{
		Follow: []string{r.path("app.log")},
		Logger: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	must(r, err)
	defer inputs.Close()
	e, err := emitter.Open(r.Context(), emitter.Config{ClusterFile: r.c.File(), Identities: []string{r.c.Host(r.host)}})
	must(r, err)
	stop, stopInputs := context.WithCancel(r.Context())
	defer stopInputs()
	ended := make(chan error, 1)
	go func() { ended <- inputs.Run(stop, r.Context(), e) }()

	<-log.entered
	stopInputs()
	r.until("the end of the inputs", func() bool { return len(ended) > 0 })
	if err := <-ended; err == nil {
		t.Error("no error says that an input was left behind")
	}
	must(r, e.Close(r.Context()))
	wake()
	r.expectUnread(true)

	r.start("--follow", r.path("app.log"))
	r.untilSaved(1)
	r.stop()
	r.expect("a", "b")
}
