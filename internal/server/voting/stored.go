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
		said := utterance{stored: v.countStored(stored), areNamesStored: true}
		slices.Sort(said.stored)
		for _, b := range stored {
			if b.IsRepeat() {
				said.names = append(said.names, b.Vote().Name)
			}
		}
		if len(said.stored)+len(said.names) > 0 && v.config.Uptime()-foundAt < agree.EchoedWithin {
			v.speakers.send(said, v.Writing() != 0)
		}
		clear(stored)
	}
}

// countStored counts this server among those that have stored some records. It returns the numbers of their echoes.
func (v *Voter) countStored(stored []*ledger.Ballot) []uint32 {
	numbers := make([]uint32, 0, len(stored))
	var secured []*ledger.Ballot
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.clock.now()
	for _, b := range stored {
		if b.Echo.IsSent {
			numbers = append(numbers, b.Echo.Number)
		}
		isLookedAfter := v.count.NoteStored(b.Echo.Tally, b, now)
		if isLookedAfter || !b.IsWaiting() {
			continue
		}
		isSecured := v.inquirer.AddStored(b, now)
		if isSecured {
			secured = append(secured, b)
		}
	}
	v.ledger.NoteSecured(secured)
	v.passOnDecided()
	signal(v.asking)
	return numbers
}
