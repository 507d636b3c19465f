package input

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/emitter"
)

// A stopOrder says when each input has to stop.
//
// The stream shows the host as recording until the last input has ended, and a slow client can put
// that off. Files wait meanwhile, and clients that get answers try again. Senders of syslog do
// neither. So datagrams are read to the last, and a port for syslog that was shut early gets a note (R25).
type stopOrder struct {
	first, last context.Context
	others      sync.WaitGroup // the inputs that take no datagrams

	mu      sync.Mutex
	endedAt map[string]time.Time
}

func takesDatagrams(name string) bool {
	return strings.HasPrefix(name, "syslog ") && !takesSyslogStreams(name)
}

func takesSyslogStreams(name string) bool { return strings.HasPrefix(name, "syslog tcp://") }

func newStopOrder(stop context.Context, inputs map[string]*sink) *stopOrder {
	last, stopLast := context.WithCancel(context.Background())
	o := &stopOrder{first: stop, last: last, endedAt: map[string]time.Time{}}
	for name := range inputs {
		if !takesDatagrams(name) {
			o.others.Add(1)
		}
	}
	context.AfterFunc(stop, func() {
		o.others.Wait()
		stopLast()
	})
	return o
}

func (o *stopOrder) stopOf(name string) context.Context {
	if takesDatagrams(name) {
		return o.last
	}
	return o.first
}

func (o *stopOrder) ended(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.endedAt[name] = time.Now()
	if !takesDatagrams(name) {
		o.others.Done()
	}
}

// noteEarlyEnds is called once all inputs have ended.
func (o *stopOrder) noteEarlyEnds(inputs map[string]*sink) {
	for name, out := range inputs {
		shutFor := time.Since(o.endedAt[name])
		isNoted := out.signs.stopIsNoted.Load()
		if takesSyslogStreams(name) && shutFor > usualStop && !isNoted {
			out.input.Report(emitter.SourceUnreadable, uint64(shutFor/time.Second)+1)
		}
	}
}
