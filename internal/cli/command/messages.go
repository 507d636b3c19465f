package command

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	// maxQueuedMessages is how many messages wait for a reader that has stalled.
	maxQueuedMessages = 1024
	// flushPatience is how long such a reader may put off the end of the program, or a patient writer.
	flushPatience = 2 * time.Second
)

// A MessageQueue is a log's way to standard error that never makes a writer wait.
//
// A supervisor or a pager can stop reading, and an intruder can make it. Whatever had a
// warning to give would then stand still, be it an input, the sealing (R25) or a server's repair.
// So messages are dropped instead, and their number is logged once the reader is back.
type MessageQueue struct {
	queue     chan queuedMessage
	dropped   atomic.Int64
	isStalled atomic.Bool // a patient writer has given up, and nothing has been written since
}

// A queuedMessage has a text, or a channel to close once it and all before it are written, or both.
type queuedMessage struct {
	text    []byte
	written chan struct{}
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
			if message.text != nil {
				w.Write(message.text)
			}
			q.isStalled.Store(false)
			if message.written != nil {
				close(message.written)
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
func (q *MessageQueue) Flush() { q.sendAndWait(nil) }

// sendAndWait reports whether the text has been queued, and whether it has also been written, within flushPatience.
func (q *MessageQueue) sendAndWait(text []byte) (isQueued, isWritten bool) {
	written := make(chan struct{})
	impatient := time.After(flushPatience)
	select {
	case q.queue <- queuedMessage{text: text, written: written}:
	case <-impatient:
		return false, false
	}
	select {
	case <-written:
		return true, true
	case <-impatient:
		return true, false
	}
}

// A patientWriter is the way into a queue for messages that no burst may push out, and no kill may lose.
// It waits for a reader that is slow. For one that has stalled it waits only once.
type patientWriter struct{ *MessageQueue }

func (w patientWriter) Write(text []byte) (int, error) {
	if w.isStalled.Load() {
		return w.MessageQueue.Write(text)
	}
	isQueued, isWritten := w.sendAndWait(bytes.Clone(text))
	if !isQueued {
		w.dropped.Add(1)
	}
	w.isStalled.Store(!isWritten)
	return len(text), nil
}

// A ServiceLog is the log of a program that must go on whatever becomes of its standard error.
type ServiceLog struct {
	*slog.Logger
	// Patient writes to the same queue, and returns once its message is written, unless the reader has stalled.
	Patient *slog.Logger
	Queue   *MessageQueue
}

// ServiceLogFlags is LogFlags for such a program. Call the result once, when they are parsed.
// All messages of the command then go through the queue, and cli.Run flushes it at the end.
func ServiceLogFlags(cmd *cobra.Command) func() ServiceLog {
	logTo := logFlags(cmd)
	return func() ServiceLog {
		// Go would end the program at its first message after the reader has gone.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		queue := NewMessageQueue(cmd.ErrOrStderr(), logTo(cmd.ErrOrStderr()))
		cmd.SetErr(queue)
		return ServiceLog{Logger: logTo(queue), Patient: logTo(patientWriter{queue}), Queue: queue}
	}
}
