package fanout

import (
	"testing"
	"time"
)

func TestAQueueIsRememberedWhileItsSavesAreUnderWay(t *testing.T) {
	const queue = 100 * time.Millisecond
	var p peak
	began := time.Unix(1e9, 0)
	p.over(queue, began)
	if got := p.over(0, began.Add(3*queue)); got != queue {
		t.Errorf("the peak is %v", got)
	}
	p.over(NoQuorum, began.Add(time.Second))
	if got := p.over(0, began.Add(time.Second)); got != 0 {
		t.Errorf("a second later it is still %v", got)
	}
}

// R32. A stolen host can make its own saves as slow as it likes.
func TestSlowSavesAloneMakeNoQueue(t *testing.T) {
	for _, queue := range []time.Duration{0, time.Millisecond, 50 * time.Millisecond} {
		var p peak
		for range 100 {
			p.noteSave(time.Minute)
		}
		if got := p.over(queue, time.Unix(1e9, 0)); got != mostHiddenQueues*queue {
			t.Errorf("a queue of %v is taken for %v", queue, got)
		}
	}
}
