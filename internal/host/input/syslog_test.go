package input

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The deadline of the stop has passed before the first read.
func TestAStopReadsWhatWasSentOrKnowsThatItHasNot(t *testing.T) {
	for name, test := range map[string]struct {
		messages  int
		apart     time.Duration
		closes    bool
		isDrained bool
	}{
		"a sender that has left":   {messages: 1000, closes: true, isDrained: true},
		"one that has gone silent": {messages: 1000, isDrained: true},
		"one that keeps sending":   {messages: 1000, apart: 7 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			ours.SetReadDeadline(time.Now())
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				for range test.messages {
					time.Sleep(test.apart)
					theirs.Write([]byte{'\n'})
				}
				if test.closes {
					theirs.Close()
				}
			}()
			conn := &drainedConn{Conn: ours, patience: lastWait}
			began := time.Now()
			got, _ := io.ReadAll(conn)
			hasAll := len(got) == test.messages
			if conn.isDrained != test.isDrained || hasAll != test.isDrained || time.Since(began) > lastWait {
				t.Errorf("%s: %d messages were read in %v, and isDrained is %v", name, len(got), time.Since(began), conn.isDrained)
			}
			ours.Close()
			<-ended
		})
	}
}
