package server

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/server/commit"
	"github.com/shardwitness/shardwitness/internal/server/price"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// This file serves the peers' side of agreement (R9): their echo links, and their questions about late echoes.

// hasSwitched reports whether the server knows of the switch to agreement, without which it takes no writes (R37).
func (s *Server) hasSwitched() bool { return s.Known().Agreement() }

// Voting returns the server's view of its part in agreement.
func (s *Server) Voting() wire.Voting {
	census := s.ledger.LastCensus()
	return wire.Voting{
		Waits:     s.hasSwitched(),
		Hears:     s.voter.Hears(),
		OpenVotes: uint64(s.ledger.CountOpenVotes()),

		LivesOffering: uint64(census.Offering),
		LivesHeldBack: uint64(census.TurnedAway),
		RemoteFails:   s.store.RemoteFails(),
		Disks:         s.disks(),
	}
}

func (r *response) voting() error {
	r.isPressing = true
	voting := r.server.Voting()
	return r.send(&voting, 0)
}

// serveEchoLink takes over a peer's connection, from its first Listen on.
func (s *Server) serveEchoLink(from *admittedConn, frame wire.Frame) error {
	peer := s.Cluster().IndexOf(from.key)
	if peer < 0 || peer == s.index {
		return errPeersOnly
	}
	s.noteSurvivor(peer)
	ctx := from.meter.Context()
	payAndDecode := func(frame wire.Frame) (listen wire.Listen, err error) {
		if err := from.account.Spend(ctx, price.Question); err != nil {
			return listen, err
		}
		err = frame.Decode(&listen)
		return listen, err
	}
	first, err := payAndDecode(frame)
	if err != nil {
		return err
	}
	from.conn.Limit = len(frame.Body)
	return s.voter.Speak(ctx, peer, from.conn, first, func() (wire.Listen, error) {
		frame, err := from.receive()
		if err != nil {
			return wire.Listen{}, err
		}
		return payAndDecode(frame)
	})
}

// standings answers a peer whose echoes are late. What memory shows is looked up first. The rest gets only so
// much time, and the peer will ask again. That time does not come from the peer's account: a thief
// chooses what an honest peer asks about, and could otherwise hold up all its other questions.
func (r *response) standings(q *wire.AskEchoes) error {
	s := r.server
	peer := s.Cluster().IndexOf(r.to.key)
	if !r.to.isPeer() || peer < 0 {
		return errPeersOnly
	}
	r.isPressing = true
	answer := wire.Standings{Standings: make([]agree.Standing, len(q.Votes))}
	work := price.Standing * budget.Work(len(q.Votes))
	rest := s.ledger.StandingsAtOnce(q, answer.Standings, &work)
	allowance := readAllowance{ofPeer: s.slowStandings[peer], until: time.Now().Add(slowStandingsFor)}
	for _, ofStream := range rest {
		if time.Now().After(allowance.until) {
			break
		}
		s.ledger.StandingsOfStream(q, ofStream, answer.Standings, allowance)
	}
	return r.send(&answer, work)
}

// A readAllowance is what one question about late echoes may read from the disk.
type readAllowance struct {
	ofPeer *rate.Limiter
	until  time.Time
}

func (a readAllowance) MayRead() bool { return a.ofPeer.Tokens() > 0 && time.Now().Before(a.until) }

func (a readAllowance) Spend(work budget.Work) {
	a.ofPeer.ReserveN(time.Now(), min(int(work), a.ofPeer.Burst()))
}

// putOff refuses a request that has waited for agreement.
func (s *Server) putOff(answer *commit.Answer, reason *wire.Error) {
	s.counters.refused[reason.Code].Add(1)
	answer.To.SendSoon(&wire.Refusal{ID: answer.ID, Reason: *reason})
}
