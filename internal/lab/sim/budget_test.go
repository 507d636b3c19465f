package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
)

// R36. Only a server that can have lost what it had signed for owes what is saved after its loss.
// Any other may lag as a sound server does, but has no excuse for a receipt that it cannot make good.
func TestWhatAServerOwesAfterTheLossOfAFile(t *testing.T) {
	for name, c := range map[string]struct {
		file                   string
		isRunning, takesShares bool
	}{
		"the cluster file, while it runs":              {"/data/cluster.json", true, false},
		"the cluster file, while it is stopped":        {"/data/cluster.json", false, true},
		"a log":                                        {"/data/store/log/1.log", true, true},
		"a file of the catalogue, while it runs":       {"/data/store/catalogue/1.sst", true, false},
		"a file of the catalogue, while it is stopped": {"/data/store/catalogue/1.sst", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := &node{computer: new(computer)}
				if c.isRunning {
					n.process = new(process)
				}
				signed := &item{written: time.Now()}
				n.noteLossOf(c.file)
				want := time.Now()
				if c.takesShares {
					want = want.Add(quorum.FreshFor)
				}
				if owed := n.losses.owedUpTo(); !owed.Equal(want) {
					t.Errorf("it owes what is saved until %v after the loss", time.Until(owed))
				}
				if isExcused := n.losses.mayHaveTaken(signed); isExcused != c.takesShares {
					t.Errorf("it is excused for a receipt: %v", isExcused)
				}
				if !n.isFaulty() {
					t.Error("it does not count as a fault")
				}
			})
		})
	}
}

// R36.
func TestAHarmlessLossDoesNotShortenWhatIsOwedForAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{computer: &computer{process: new(process)}}
		n.noteLoss()
		want := time.Now().Add(quorum.FreshFor)
		time.Sleep(time.Second)
		n.noteLossOf("/data/cluster.json")
		if owed := n.losses.owedUpTo(); !owed.Equal(want) {
			t.Errorf("it owes %v less than before", want.Sub(owed))
		}
	})
}
