package play

import (
	"testing"
	"time"
)

func TestWhatAReadyServerOwes(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	cases := []struct {
		name           string
		past           past
		owed, judgedAt int64 // at second 100
	}{
		{"it has just started", past{started: at(99), lifted: at(99)}, 99, 99},
		{"it has just been woken", past{started: at(1), lifted: at(99)}, 90, 1},
		{"it was woken long ago", past{started: at(1), lifted: at(50)}, 50, 1},
		{"it was damaged while it ran", past{started: at(1), damaged: at(88), lifted: at(88)}, 88, 98},
		{"it was damaged while it was stopped", past{damaged: at(98), started: at(99), lifted: at(99)}, 99, 99},
	}
	for _, c := range cases {
		owed, judgedAt := c.past.owed(at(100)).Unix(), c.past.mayNotKnowUntil().Unix()
		if owed != c.owed || judgedAt != c.judgedAt {
			t.Errorf("%s: it owes the saves before %d, and is judged from %d on; want %d and %d", c.name, owed, judgedAt, c.owed, c.judgedAt)
		}
	}
}
