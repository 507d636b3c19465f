package command

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedMessages is how many messages wait for a reader that has stalled.
	maxQueuedMessages = 1024
	// flushPatience is how long such a reader may put off the end of the program.
	flushPatience = 2 * time.Second
)

// A MessageQueue is a log's way to standard error that never makes a writer wait.
//
// A supervisor or a pager can stop reading, and an intruder can make it. Whatever had a
// warning to give would then stand still, be it an input or the sealing itself (R25). So
// messages are dropped instead, and their number is logged once the reader is back.
type MessageQueue struct {
	queue   chan queuedMessage
	dropped atomic.Int64
}

// A queuedMessage has either a text, or a channel to close when all before it are written.
type queuedMessage struct {
	text    []byte
	reached chan struct{}
}

// NewMessageQueue writes to w for as long as the program runs. direct is a log that writes there too.
func NewMessageQueue(w io.Writer, direct *slog.Logger) *MessageQueue {
	q := &MessageQueue{queue: make(chan queuedMessage, maxQueuedMessages)}
	go func() {
		for message := range q.queue {
			dropped := q.dropped.Swap(0)
			if dropped > 0 {
				direct.Warn("messages were dropped because standard error was not read", "count", dropped)
			}
			if message.reached != nil {
				close(message.reached)
			} else {
				w.Write(message.text)
			}
		}
	}()
	return q
}

// Write takes one whole message.
func (q *MessageQueue) Write(text []byte) (int, error) {
	select {
	case q.queue <- queuedMessage{text: bytes.Clone(text)}:
	default:
		q.dropped.Add(1)
	}
	return len(text), nil
}

// Flush waits until the messages so far are written, or for flushPatience.
func (q *MessageQueue) Flush() {
	reached := make(chan struct{})
	impatient := time.After(flushPatience)
	select {
	case q.queue <- queuedMessage{reached: reached}:
	case <-impatient:
		return
	}
	select {
	case <-reached:
	case <-impatient:
	}
}
