package hostile

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/agree"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A VoteLie is what a server does about agreement, towards one peer (R9).
type VoteLie int

// The lies about votes.
const (
	TrueVotes VoteLie = iota // none
	// DenyVotes keeps its link alive, but echoes nothing, and admits to no vote.
	DenyVotes
	// ClaimAll says that it has stored whatever it is asked about, rivals included.
	ClaimAll
	// GarbleEchoes sends each echo with a wrong tag, twice and out of order, and answers too few of the questions.
	GarbleEchoes
	// FloodEchoes buries its echoes among invented ones, of which many begin as a true one does.
	FloodEchoes
	// ClaimAtOnce is ClaimAll, and also calls each record stored in the frame that echoes it (R41).
	ClaimAtOnce
	// DenyStoring votes for everything, and admits to having stored nothing.
	DenyStoring
)

// ToAll returns the Votes field of a story that tells all peers the same.
func ToAll(lie VoteLie) func(peer int) VoteLie { return func(int) VoteLie { return lie } }

// Vouch and OnlyVouch name two lies that are not among Hows. Six servers that tell them have another sign for whatever
// it alone is offered, so that a test can load one server. The first is otherwise truthful, and the second does nothing else.
const (
	Vouch     = "vouch"
	OnlyVouch = "only-vouch"
)

func onlyVouch() *Story {
	return &Story{Votes: ToAll(ClaimAll), Manner: func(question wire.Kind) Manner {
		if question == wire.KindAskEchoes || question == wire.KindAskStatus {
			return Prompt
		}
		return HangUp
	}}
}

// helpingSome is what splits a cluster best: the liars claim everything to every other peer, and deny it to the rest.
func helpingSome(peer int) VoteLie {
	if peer%2 == 0 {
		return ClaimAll
	}
	return DenyVotes
}

// StoringForSome has every other peer sign as early as it can, and the rest as late (R41).
func StoringForSome(peer int) VoteLie {
	if peer%2 == 0 {
		return ClaimAtOnce
	}
	return DenyStoring
}

// byTurns tells each lie for a second, and each peer another.
func byTurns(peer int) VoteLie {
	lies := [...]VoteLie{ClaimAll, DenyVotes, GarbleEchoes, TrueVotes, FloodEchoes}
	return lies[(int(time.Now().Unix())+peer)%len(lies)]
}

// voteLie returns what the caller is told just now.
func (s *session) voteLie(story *Story) VoteLie {
	if story == nil || story.Votes == nil {
		return TrueVotes
	}
	return story.Votes(s.front.server.Cluster().IndexOf(s.caller.Key))
}

// serveLink joins a peer that listens for echoes to the real server, until either hangs up.
// The story is looked up for each frame, since a link outlasts many stories.
func (s *session) serveLink(listen wire.Frame) error {
	story := s.story("")
	if story.manner(wire.KindListen) == HangUp {
		return nil
	}
	inner, _, err := s.dial()
	if err != nil {
		return err
	}
	s.lines.Go(func() {
		defer inner.Close()
		passOn(listen, s.conn, inner)
	})
	var reader wire.EchoReader
	for {
		echoes, err := reader.Receive(inner)
		if err != nil {
			return err
		}
		story := s.story("")
		manner := story.manner(wire.KindListen)
		switch manner {
		case HangUp:
			return nil
		case Silent, Slow:
			continue
		case Babble:
			// A listener reads well-formed frames for as long as they come, which would only take the processors.
			return s.conn.Send(&wire.Echoes{Nonce: echoes.Nonce, Voted: inventEchoes(wire.MaxEchoes, nil)})
		case Noise, Bloat:
			return s.sendJunk(manner, &wire.Listen{})
		}
		lie := s.voteLie(story)
		forged := wire.Echoes{Nonce: echoes.Nonce, Stored: forgeStored(lie, &echoes)}
		forged.Voted = s.forgeEchoes(lie, echoes.Voted, wire.MaxEchoes-len(forged.Stored))
		forged.Load = echoes.Load
		if lie != TrueVotes && lie != ClaimAll {
			forged.Load = math.MaxUint8
		}
		if err := s.conn.Send(&forged); err != nil {
			return err
		}
	}
}

// passOn sends a frame, and all that follow it, until either connection fails.
func passOn(frame wire.Frame, from, to *wire.Conn) {
	for to.Send(frame.Raw()) == nil {
		var err error
		frame, err = from.Receive()
		if err != nil {
			return
		}
	}
}

// floodEvery keeps a flood at about half a megabyte a second on each link. More would only
// take the processors from the other servers of a one-machine cluster.
const floodEvery = 100 * time.Millisecond

// forgeEchoes returns what to send in place of one frame's true echoes, where there is room for so many.
func (s *session) forgeEchoes(lie VoteLie, truth []agree.Echo, room int) []agree.Echo {
	echoes := slices.Clone(truth[:min(len(truth), room)])
	switch lie {
	case DenyVotes:
		return nil
	case ClaimAll, ClaimAtOnce:
		return forAllPlaces(echoes)
	case GarbleEchoes:
		for i := range echoes {
			echoes[i].Tag++
		}
		slices.Reverse(echoes)
		echoes = slices.Repeat(echoes, 2)
		return echoes[:min(len(echoes), room)]
	case FloodEchoes:
		if time.Since(s.floodedAt) >= floodEvery {
			s.floodedAt = time.Now()
			return append(inventEchoes(room-len(echoes), echoes), echoes...)
		}
	}
	return echoes
}

// forgeStored returns the echoes of what a frame is to call stored.
func forgeStored(lie VoteLie, truth *agree.Frame) []agree.Echo {
	switch lie {
	case DenyVotes, DenyStoring:
		return nil
	case ClaimAtOnce:
		return forAllPlaces(truth.Voted)
	case ClaimAll:
		return forAllPlaces(truth.Stored)
	}
	return truth.Stored
}

// forAllPlaces returns echoes of the same parcels, which also claim the items that are bare or refused (R46).
func forAllPlaces(truth []agree.Echo) []agree.Echo {
	echoes := slices.Clone(truth)
	for i := range echoes {
		echoes[i].Places = parcel.First(parcel.MaxItems)
	}
	return echoes
}

// inventEchoes returns so many random echoes. Every other one has the locator of one of the true ones, and
// half of those its tag too, so that only their places are false.
func inventEchoes(count int, truth []agree.Echo) []agree.Echo {
	echoes := make([]agree.Echo, count)
	for i := range echoes {
		echoes[i] = agree.Echo{Locator: rand.Uint32(), Tag: rand.Uint64(), Places: parcel.Set(rand.Uint64()) | agree.Alone}
		if i%2 == 0 && len(truth) > 0 {
			echoes[i].Locator = truth[i/2%len(truth)].Locator
		}
		if i%4 == 0 && len(truth) > 0 {
			echoes[i].Tag = truth[i/2%len(truth)].Tag
		}
	}
	return echoes
}

// tellStandings answers a peer whose echoes are late.
func (q *inquiry) tellStandings(story *Story, question *wire.AskEchoes) error {
	count := len(question.Votes)
	switch q.voteLie(story) {
	case DenyVotes:
		return q.out.Queue(&wire.Standings{Standings: slices.Repeat([]agree.Standing{agree.Silent}, count)})
	case DenyStoring:
		return q.out.Queue(&wire.Standings{Standings: slices.Repeat([]agree.Standing{agree.Voted}, count)})
	case ClaimAll, ClaimAtOnce:
		return q.out.Queue(&wire.Standings{Standings: slices.Repeat([]agree.Standing{agree.Stored}, count)})
	case GarbleEchoes:
		return q.out.Queue(&wire.Standings{Standings: slices.Repeat([]agree.Standing{agree.Stored}, count/2)})
	}
	return q.tellTrueStandings(question)
}

// tellTrueStandings passes on the real server's answer, except about the hosts for which the front vouches.
func (q *inquiry) tellTrueStandings(question *wire.AskEchoes) error {
	return q.ask(question, func(frame wire.Frame) error {
		var answer wire.Standings
		if err := frame.Decode(&answer); err != nil {
			return err
		}
		for i := range answer.Standings {
			if q.front.Vouches != nil && q.front.Vouches(question.Votes[i].Stream.Host) {
				answer.Standings[i] = agree.Stored
			}
		}
		return q.out.Queue(&answer)
	})
}
