package command

import (
	"bytes"
	"context"
	"errors"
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
	queue   chan queuedMessage
	dropped atomic.Int64
	// writingSince is when the write that is under way began, or nil.
	writingSince atomic.Pointer[time.Time]
	hasFailed    atomic.Bool // at its last write
	to           io.Writer
}

// A queuedMessage has a text, or a channel that gets the outcome once it and all before it are written, or both.
type queuedMessage struct {
	text    []byte
	written chan error
}

// NewMessageQueue writes to w for as long as the program runs. direct is a log that writes there too.
func NewMessageQueue(w io.Writer, direct *slog.Logger) *MessageQueue {
	q := &MessageQueue{queue: make(chan queuedMessage, maxQueuedMessages), to: w}
	go func() {
		for message := range q.queue {
			q.writingSince.Store(new(time.Now()))
			q.reportDropped(direct)
			var err error
			if message.text != nil {
				_, err = w.Write(message.text)
				q.noteWritten(1, err)
			}
			q.writingSince.Store(nil)
			if message.written != nil {
				message.written <- err
			}
		}
	}()
	return q
}

func (q *MessageQueue) reportDropped(direct *slog.Logger) {
	dropped := q.dropped.Swap(0)
	if dropped == 0 {
		return
	}
	line := slog.NewRecord(time.Now(), slog.LevelWarn, "messages were dropped because standard error was not read", 0)
	line.Add("count", dropped)
	q.noteWritten(dropped, direct.Handler().Handle(context.Background(), line))
}

func (q *MessageQueue) noteWritten(messages int64, err error) {
	q.hasFailed.Store(err != nil)
	if err != nil {
		q.dropped.Add(messages)
	}
}

// IsBroken reports whether a message would not be written now. After a failure, each call has the queue try again.
func (q *MessageQueue) IsBroken() bool {
	hasFailed := q.hasFailed.Load()
	if hasFailed && len(q.queue) == 0 {
		q.Write(nil)
	}
	return hasFailed || q.isStalled() || hasLostItsReader(q.to)
}

func (q *MessageQueue) isStalled() bool {
	since := q.writingSince.Load()
	return since != nil && time.Since(*since) >= flushPatience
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

var errStalled = errors.New("standard error is not being read")

// sendAndWait fails unless the text is written within flushPatience. It may then still be written later.
func (q *MessageQueue) sendAndWait(text []byte) error {
	written := make(chan error, 1)
	impatient := time.After(flushPatience)
	select {
	case q.queue <- queuedMessage{text: text, written: written}:
	case <-impatient:
		return errStalled
	}
	select {
	case err := <-written:
		return err
	case <-impatient:
		return errStalled
	}
}

// A patientWriter is the way into a queue for messages that no burst may push out, and no kill may lose.
// It succeeds only once its message is written. It waits for a reader that is slow, and fails at once for one that has stalled.
type patientWriter struct{ *MessageQueue }

func (w patientWriter) Write(text []byte) (int, error) {
	if w.isStalled() {
		return 0, errStalled
	}
	if err := w.sendAndWait(bytes.Clone(text)); err != nil {
		return 0, err
	}
	return len(text), nil
}

// A ServiceLog is the log of a program that must go on whatever becomes of its standard error.
type ServiceLog struct {
	*slog.Logger
	// Patient writes to the same queue, and its handler fails unless the message has been written.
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
