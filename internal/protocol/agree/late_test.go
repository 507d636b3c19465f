package agree

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// One of six peers pauses. Three liars echo nothing, but answer each question so that it decides.
func TestAPauseOfANeededPeerCausesOnlyAFewQuestions(t *testing.T) {
	const took, pausesAt = 40, 500 // in milliseconds
	c := newCounter(4096)
	names := someNames(pausesAt + int(longestPause/time.Millisecond) - 1)
	asked := 0
	for i, name := range names {
		c.vote(name)
		if took <= i && i < pausesAt {
			c.echo(1, 6, names[i-took])
			c.sayStored(1, 6, names[i-took], Alone)
			c.store(names[i-took])
		}
		c.now += time.Millisecond
		late := len(c.takeLate(c.now))
		c.NoteAnswered(late)
		asked += late
	}
	if asked == 0 || asked > 2*probesAtOnce {
		t.Errorf("%d votes are asked about", asked)
	}
}

func TestPeersThatStoreLittleAreBystandersUntilTheyHelpAgain(t *testing.T) {
	c := newCounter(4096)
	names := someNames(300)
	expectAfterASecond := func(lastHelper int, want disperse.Set) {
		t.Helper()
		var bystanders disperse.Set
		for _, name := range names[:100] {
			c.vote(name)
			c.sayStored(1, lastHelper, name, Alone)
			c.now += 10 * time.Millisecond
			bystanders = c.Bystanders(c.now).Without(0)
		}
		names = names[100:]
		if bystanders != want {
			t.Errorf("while peers 1 to %d help, the bystanders are %010b", lastHelper, bystanders)
		}
	}
	expectAfterASecond(9, 0)
	expectAfterASecond(6, 0b1110000000)
	expectAfterASecond(8, 0b1000000000)
}
