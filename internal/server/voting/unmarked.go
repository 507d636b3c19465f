package voting

import (
	"context"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/server/ledger"
)

// This file is R41 before the switch to agreement (R37). A record is stored at once then, but its receipt still waits for six peers.
//
// A peer of release e74b3cf8 says nothing of what it stores, and refuses an echo link. To wait for it would stop
// all writes during an upgrade, so it counts as storing everything. A liar gains nothing by posing as one: he could say "stored" anyway.

// echoUnagreed tells the peers and the count of each record that has been stored without agreement, until ctx ends.
func (v *Voter) echoUnagreed(ctx context.Context) {
	for {
		stored, err := v.ledger.AwaitStoredNames(ctx)
		if err != nil {
			return
		}
		v.echo(utterance{names: stored.Names, areNamesStored: true}, stored.Since)
		v.countUnagreed(stored.Owed)
		signal(v.asking)
	}
}

func (v *Voter) countUnagreed(owed []*ledger.Ballot) {
	names := make([]chain.Hash, len(owed))
	for i, b := range owed {
		names[i] = b.Vote().Name
	}
	echoless := v.echolessPeers()
	now := v.lockCount()
	firstTally := v.count.Open(owed, names, make([]agree.Place, len(owed)), now)
	for i, b := range owed {
		b.Echo = ledger.Echo{Tally: firstTally + uint32(i)}
		v.count.PresumeStored(b.Echo.Tally, echoless, now)
	}
	v.unlockCount()
	_, untallied := v.countStored(owed)
	v.askAboutStored(untallied)
}

func (v *Voter) echolessPeers() (peers disperse.Set) {
	for peer := range v.peers.All() {
		if v.refusesEchoes[peer].Load() {
			peers = peers.With(peer)
		}
	}
	return peers
}

// presumedStandings returns what a peer that refuses echo links is taken to answer, or nil if it has to be asked.
func (v *Voter) presumedStandings(peer int, ballots []*ledger.Ballot) []agree.Standing {
	if !v.refusesEchoes[peer].Load() || !slices.ContainsFunc(ballots, (*ledger.Ballot).PredatesSwitch) {
		return nil
	}
	standings := make([]agree.Standing, len(ballots))
	for i, b := range ballots {
		if b.PredatesSwitch() {
			standings[i] = agree.Stored
		}
	}
	return standings
}
