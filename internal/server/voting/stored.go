package voting

import (
	"context"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// sayWhatIsStored tells the peers and the count of each record that has been synced (R41), until ctx ends.
func (v *Voter) sayWhatIsStored(ctx context.Context) {
	var stored []ledger.Ballot
	for {
		var err error
		stored, err = v.ledger.AwaitStored(ctx, stored)
		if err != nil {
			return
		}
		foundAt := v.config.Uptime()
		claims, untallied := v.countStored(stored)
		if len(claims) > 0 && v.config.Uptime()-foundAt < agree.EchoedWithin {
			v.speakers.send(utterance{stored: claims}, v.Writing() != 0)
		}
		v.askAboutStored(untallied)
		signal(v.asking)
		clear(stored)
	}
}

// countStored counts this server among those that have stored some records. It returns what to
// tell the peers, and those of the records that echoes will not secure.
func (v *Voter) countStored(stored []ledger.Ballot) (claims []agree.Claim, untallied []ledger.Ballot) {
	now := v.lockCount()
	defer v.unlockCount()
	for _, b := range stored {
		isLookedAfter := v.count.NoteStored(b) && !b.IsMissed()
		if !isLookedAfter && b.IsWaiting() {
			untallied = append(untallied, b)
		}
	}
	return v.count.TakeStored(now), untallied
}

// askAboutStored has the peers asked whether they have stored some records, unless their answers show that already.
func (v *Voter) askAboutStored(stored []ledger.Ballot) {
	if len(stored) == 0 {
		return
	}
	var secured []ledger.Ballot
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
