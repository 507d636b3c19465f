package command

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMessagesThatNobodyReadsAreDroppedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := NewMessageQueue(writer, slog.New(slog.NewTextHandler(writer, nil)))
		defer close(q.queue)
		fmt.Fprintln(q, "first")
		synctest.Wait()
		for range maxQueuedMessages + 7 {
			fmt.Fprintln(q, "later")
		}
		q.Flush() // it gives up

		var read bytes.Buffer
		go io.Copy(&read, reader)
		q.Flush()
		writer.Close()
		synctest.Wait()
		text := read.String()
		if !strings.HasPrefix(text, "first\n") || strings.Count(text, "later\n") != maxQueuedMessages || !strings.Contains(text, "count=7\n") {
			t.Errorf("the reader got %.300q", text)
		}
	})
}

type slowWriter struct{ bytes.Buffer }

func (w *slowWriter) Write(text []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return w.Buffer.Write(text)
}

func TestAPatientMessageIsWrittenBeforeItsWriterGoesOnThroughAFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var read slowWriter
		q := NewMessageQueue(&read, slog.New(slog.DiscardHandler))
		defer close(q.queue)
		for i := range 3 {
			for range 2 * maxQueuedMessages {
				fmt.Fprintln(q, "noise")
			}
			fmt.Fprintln(patientWriter{q}, "read", i)
			if !strings.HasSuffix(read.String(), fmt.Sprintln("read", i)) {
				t.Errorf("message %d is not written", i)
			}
		}
	})
}

func TestAPatientWriterFailsWhileItsReaderHasStalledOrGoneAndWaitsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := NewMessageQueue(writer, slog.New(slog.DiscardHandler))
		defer close(q.queue)
		write := func() error {
			_, err := fmt.Fprintln(patientWriter{q}, "read")
			return err
		}
		began := time.Now()
		for range 2 * maxQueuedMessages {
			if write() == nil {
				t.Fatal("nobody reads, and it succeeds")
			}
		}
		if took := time.Since(began); took != flushPatience {
			t.Errorf("it has waited for %v", took)
		}

		go io.Copy(io.Discard, reader)
		synctest.Wait()
		if err := write(); err != nil {
			t.Errorf("the reader is back: %v", err)
		}
		reader.Close()
		if write() == nil {
			t.Error("the reader has gone, and it succeeds")
		}
	})
}

// A flakyWriter is a file on a disk that fills up.
type flakyWriter struct {
	isFull atomic.Bool
	bytes.Buffer
}

func (w *flakyWriter) Write(text []byte) (int, error) {
	if w.isFull.Load() {
		return 0, io.ErrShortWrite
	}
	return w.Buffer.Write(text)
}

func TestAQueueIsBrokenFromAFailedWriteUntilOneSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var file flakyWriter
		q := NewMessageQueue(&file, slog.New(slog.NewTextHandler(&file, nil)))
		defer close(q.queue)
		isBroken := func() bool {
			q.IsBroken()
			synctest.Wait()
			defer synctest.Wait()
			return q.IsBroken()
		}
		file.isFull.Store(true)
		fmt.Fprintln(q, "lost")
		if !isBroken() {
			t.Error("a write has failed unnoticed")
		}
		file.isFull.Store(false)
		if isBroken() || !strings.Contains(file.String(), "count=1\n") {
			t.Errorf("with room again, it is broken or has written %q", file.String())
		}
	})
}

func TestAQueueKnowsWithoutWritingThatItsPipeHasNoReader(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	q := NewMessageQueue(writer, slog.New(slog.DiscardHandler))
	defer close(q.queue)
	if q.IsBroken() {
		t.Error("it is broken while it has a reader")
	}
	reader.Close()
	if !q.IsBroken() {
		t.Error("it has not noticed")
	}
}
