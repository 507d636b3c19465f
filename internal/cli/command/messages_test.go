package command

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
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
