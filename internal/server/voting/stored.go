package voting

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// sayWhatIsStored tells the peers and the count of each record that has been synced (R41), until ctx ends.
func (v *Voter) sayWhatIsStored(ctx context.Context) {
	var stored []*ledger.Ballot
	for {
		var err error
		stored, err = v.ledger.AwaitStored(ctx, stored[:0])
		if err != nil {
			return
		}
		foundAt := v.config.Uptime()
		said := utterance{areNamesStored: true}
		for _, b := range stored { // first, so that nobody waits for the count's lock while the ballots are loaded
			if b.IsRepeat() {
				said.names = append(said.names, b.Vote().Name)
			}
		}
		numbers, untallied := v.countStored(stored)
		said.stored = numbers
		slices.Sort(said.stored)
		if len(said.stored)+len(said.names) > 0 && v.config.Uptime()-foundAt < agree.EchoedWithin {
			v.speakers.send(said, v.Writing() != 0)
		}
		v.askAboutStored(untallied)
		signal(v.asking)
		clear(stored)
	}
}

// countStored counts this server among those that have stored some records. It returns the numbers of
// their echoes, and those of them that the count no longer looks after.
func (v *Voter) countStored(stored []*ledger.Ballot) (numbers []uint32, untallied []*ledger.Ballot) {
	numbers = make([]uint32, 0, len(stored))
	now := v.lockCount()
	defer v.unlockCount()
	for _, b := range stored {
		if b.Echo.IsSent {
			numbers = append(numbers, b.Echo.Number)
		}
		isLookedAfter := v.count.NoteStored(b.Echo.Tally, b, now)
		if !isLookedAfter && b.IsWaiting() {
			untallied = append(untallied, b)
		}
	}
	return numbers, untallied
}

// askAboutStored has the peers asked whether they have stored some records, unless their answers show that already.
func (v *Voter) askAboutStored(stored []*ledger.Ballot) {
	if len(stored) == 0 {
		return
	}
	var secured []*ledger.Ballot
	now := v.lockInquirer()
	defer v.inquiring.Unlock()
	for _, b := range stored {
		isSecured := v.inquirer.AddStored(b, now)
		if isSecured {
			secured = append(secured, b)
		}
	}
	v.ledger.NoteSecured(secured)
}
