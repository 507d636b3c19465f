package fetch_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/fetch"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

const (
	patience  = 10 * time.Second
	roundTrip = 20 * time.Millisecond
	frameSize = 1 << 10
)

// A world is ten scripted servers behind one link, on a clock that only moves when all wait.
type world struct {
	*fixture.World
	*fetch.Fetcher
	t *testing.T

	// answer sends a part's own frames. Without it, each has as many as its life's number.
	answer func(c *conversation, part wire.Part) error
	// handsBack says which parts an honest server would not answer among others.
	handsBack func(part wire.Part) bool
	linkRate  int // bytes a second for all servers together; 0 is endless

	mu        sync.Mutex
	linkFree  time.Time
	questions [disperse.Servers]int
}

// A conversation is the answering of one question.
type conversation struct {
	context.Context
	world  *world
	server int
	each   func(wire.Frame) error
}

func inWorld(t *testing.T, config fetch.Config, test func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{World: fixture.New(), t: t}
		w.Fetcher = fetch.New(client{w}, config)
		defer w.Close()
		test(w)
	})
}

type client struct{ *world }

func (c client) Cluster() *trust.Cluster { return c.World.Cluster }

func (c client) Ask(ctx context.Context, server int, question wire.Message, each func(wire.Frame) error) error {
	w := c.world
	w.mu.Lock()
	w.questions[server]++
	w.mu.Unlock()
	talk := &conversation{Context: ctx, world: w, server: server, each: each}
	if err := talk.sleep(roundTrip); err != nil {
		return err
	}
	asked, hasParts := question.(*wire.AskParts)
	if !hasParts {
		return w.answer(talk, nil)
	}
	// Any order will do, so it goes backwards.
	for number := len(asked.Parts) - 1; number >= 0; number-- {
		if err := talk.answerPart(asked, number); err != nil {
			return err
		}
	}
	return nil
}

func (c *conversation) answerPart(question *wire.AskParts, number int) error {
	w, part := c.world, question.Parts[number]
	if err := c.send(&wire.BeginPart{Number: number}); err != nil {
		return err
	}
	if len(question.Parts) > 1 && w.handsBack != nil && w.handsBack(part) {
		return c.send(&wire.EndPart{AskAlone: true})
	}
	answer := (*conversation).honestly
	if w.answer != nil {
		answer = w.answer
	}
	err := answer(c, part)
	refusal, isRefusal := err.(*wire.Error)
	if err != nil && !isRefusal {
		return err
	}
	return c.send(&wire.EndPart{Failure: refusal})
}

func isProbe(part wire.Part) bool {
	q, isFetch := part.(*wire.Fetch)
	return isFetch && q.Epochs.Last == 0
}

// honestly sends frames that begin with the host's name.
func (c *conversation) honestly(part wire.Part) error {
	if isProbe(part) {
		return nil
	}
	for range part.(*wire.Fetch).Stream.Life {
		if err := c.sendRun(part.About()); err != nil {
			return err
		}
	}
	return nil
}

func (c *conversation) sendRun(text string) error {
	run := make([]byte, frameSize)
	copy(run, text+"\x00")
	return c.send(&wire.HeldRun{Run: run})
}

// send waits for the frame's turn on the link.
func (c *conversation) send(m wire.Message) error {
	body := m.Append(nil)
	if w := c.world; w.linkRate > 0 && len(body) >= frameSize {
		w.mu.Lock()
		if now := time.Now(); w.linkFree.Before(now) {
			w.linkFree = now
		}
		w.linkFree = w.linkFree.Add(time.Duration(len(body)) * time.Second / time.Duration(w.linkRate))
		wait := time.Until(w.linkFree)
		w.mu.Unlock()
		c.sleep(wait)
	}
	if c.Err() != nil {
		return context.Cause(c)
	}
	return c.each(wire.Frame{Kind: m.Kind(), Body: body})
}

func (c *conversation) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-c.Done():
		return context.Cause(c)
	}
}

func (c *conversation) hang() error {
	<-c.Done()
	return context.Cause(c)
}

func (w *world) questionsTo(server int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.questions[server]
}

func hostName(n int) string { return fmt.Sprint("host-", n) }

// request asks for so many frames of a host, and counts them in got.
func (w *world) request(server int, host string, frames int, got *int) fetch.Request {
	part := &wire.Fetch{Stream: chain.Stream{Host: host, Life: uint32(frames)}, Epochs: chain.Everything}
	return fetch.Request{Server: server, Part: part, Each: func(f wire.Frame) error {
		var m wire.HeldRun
		if err := f.Decode(&m); err != nil || string(m.Run[:len(host)+1]) != host+"\x00" {
			w.t.Errorf("%s was given another's frame (%v)", host, err)
		}
		*got++
		return nil
	}}
}

// read asks for so many frames of a host, and says how large they will be. It fails the test if
// that ends without an error, and not all have come.
func (w *world) read(ask func(context.Context, fetch.Request) error, server int, host string, frames int) error {
	got := 0
	request := w.request(server, host, frames, &got)
	request.Size = frames * frameSize
	err := ask(w.t.Context(), request)
	if err == nil && got != frames {
		w.t.Errorf("%s: %d frames of %d", host, got, frames)
	}
	return err
}

func (w *world) mustRead(server int, host string, frames int) {
	if err := w.read(w.Ask, server, host, frames); err != nil {
		w.t.Errorf("%s: %v", host, err)
	}
}

// together runs a function for each number below n, all at once.
func together(n int, run func(i int)) {
	var running sync.WaitGroup
	for i := range n {
		running.Go(func() { run(i) })
	}
	running.Wait()
}

func timed(run func()) time.Duration {
	began := time.Now()
	run()
	return time.Since(began)
}
