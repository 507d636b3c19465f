package emitter

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedMessages is how many messages wait for a handler that blocks.
	maxQueuedMessages = 1024
	// logPatience is how long such a handler may put off the end of Open or Close.
	logPatience = 2 * time.Second
)

// A logQueue stands between the emitter and the program's handler, so that sealing never waits
// for a log (R25). The handler may write to a pipe that nobody reads, or to this very emitter.
type logQueue struct {
	handler slog.Handler

	mu      sync.Mutex
	waiting []queuedMessage
	dropped int
	emptied chan struct{} // nil while no goroutine is writing
}

type queuedMessage struct {
	handler slog.Handler
	record  slog.Record
}

func (q *logQueue) add(message queuedMessage) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) >= maxQueuedMessages {
		q.dropped++
		return
	}
	q.waiting = append(q.waiting, message)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.write()
	}
}

func (q *logQueue) write() {
	for {
		messages, dropped := q.take()
		if len(messages) == 0 {
			return
		}
		for _, message := range messages {
			message.handler.Handle(context.Background(), message.record)
		}
		if dropped > 0 {
			slog.New(q.handler).Warn("messages were dropped because the log did not take them", "count", dropped)
		}
	}
}

// take empties the queue. If it returns no message, the caller has to end.
func (q *logQueue) take() (messages []queuedMessage, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	messages, dropped = q.waiting, q.dropped
	q.waiting, q.dropped = nil, 0
	if len(messages) == 0 {
		close(q.emptied)
		q.emptied = nil
	}
	return messages, dropped
}

// flush waits until all is written, or for logPatience.
func (q *logQueue) flush() {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied == nil {
		return
	}
	select {
	case <-emptied:
	case <-time.After(logPatience):
	}
}

// A queuedHandler is the program's handler, or one made from it, behind a logQueue.
type queuedHandler struct {
	slog.Handler
	queue *logQueue
}

func (h queuedHandler) Handle(_ context.Context, record slog.Record) error {
	h.queue.add(queuedMessage{h.Handler, record.Clone()})
	return nil
}

func (h queuedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return queuedHandler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{h.Handler.WithGroup(name), h.queue}
}
