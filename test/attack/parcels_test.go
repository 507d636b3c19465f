package attack

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/offers"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// These attack parcels, with a relay that packs whatever the test says (R46).

// byEchoes is enough for a save on simulated time, and ends before any server would ask its peers.
const byEchoes = 200 * time.Millisecond

// deafToQuestions is a server whose peers have only its echoes to go by.
var deafToQuestions = &hostile.Story{Honest: true, Manner: func(q wire.Kind) hostile.Manner {
	if q == wire.KindAskEchoes {
		return hostile.HangUp
	}
	return hostile.Prompt
}}

// writing returns so many hosts, each with a saved checkpoint.
func (s *site) writing(t *testing.T, count int) (hosts []*host) {
	for range count {
		h := s.host("packed")
		h.epoch(t, 0, chain.More)
		hosts = append(hosts, h)
	}
	return hosts
}

// nextOfEach seals a batch of each host.
func nextOfEach(hosts []*host) (batches []*part) {
	for _, h := range hosts {
		batches = append(batches, h.batch(perBatch, chain.More))
	}
	return batches
}

func TestAFullParcelIsSavedByItsEchoes(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		hosts := s.writing(t, 8)
		s.stop(laggards)
		var batches []*part
		for len(batches) < parcel.MaxItems {
			batches = append(batches, nextOfEach(hosts)...)
		}
		r := s.relay(t, everyone&^laggards)
		r.send(everyone, carried(batches...)...)
		time.Sleep(byEchoes)
		r.expectReceipts(everyone&^laggards, batches...)
	})
}

// Three honest servers are offered one rival, and four the other, while three liars vouch for both. Then all are offered both.
func TestNoParcelGetsRivalsAgreed(t *testing.T) {
	type packing func(own, other, neighbour *part, isFirst bool) []item
	inOrder := func(isFirst bool, own, other item) []item {
		if isFirst {
			return []item{own, other}
		}
		return []item{other, own}
	}
	for name, pack := range map[string]packing{
		"at one place": func(own, _, neighbour *part, _ bool) []item { return carried(neighbour, own) },
		"each bare beside the other": func(own, other, neighbour *part, isFirst bool) []item {
			return append(carried(neighbour), inOrder(isFirst, item{part: own}, bare(other))...)
		},
		"in either order": func(own, other, neighbour *part, _ bool) []item { return carried(neighbour, own, other) },
		"twice each":      func(own, other, _ *part, _ bool) []item { return carried(own, other, own, other) },
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
				s.startAll(t)
				hosts := s.writing(t, 2)
				s.tellPeers(accomplices, "", &hostile.Story{Votes: hostile.ToAll(hostile.ClaimAtOnce)})
				lesser := steal(t, hosts[0]).thief.batch(perBatch, chain.More)
				greater, neighbour := hosts[0].batch(perBatch, chain.More), hosts[1].batch(perBatch, chain.More)
				r := s.relay(t, everyone)
				r.send(laggards, pack(lesser, greater, neighbour, true)...)
				r.send(holders, pack(greater, lesser, neighbour, false)...)
				r.send(accomplices, carried(neighbour, lesser, greater)...)
				time.Sleep(time.Second)
				r.send(everyone, carried(neighbour, lesser, greater)...)
				time.Sleep(quorum.PeerFreshFor)

				honest := everyone &^ accomplices
				if wrong := s.holdersOf(t, honest, lesser) | r.signersOf(lesser)&honest; wrong != 0 {
					t.Errorf("servers %010b have stored, or signed for, the rival that only three honest ones have voted for", wrong)
				}
				if s.holdersOf(t, honest, greater) == 0 {
					t.Error("the test cannot tell: the other rival is not stored either")
				}
				r.expectReceipts(honest, neighbour)
			})
		})
	}
}

// Six servers get a batch, and the other four only its name. The relay checks that each signature is over zeros in its place.
func TestABareItemIsNeitherEchoedNorSignedFor(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		batches := nextOfEach(s.writing(t, 3))
		six := servers(0, 1, 2, 3, 4, 5)
		r := s.relay(t, everyone)
		r.send(six, carried(batches...)...)
		r.send(everyone&^six, item{part: batches[0]}, bare(batches[1]), item{part: batches[2]})
		time.Sleep(byEchoes)
		r.expectReceipts(everyone, batches[0], batches[2])

		time.Sleep(2 * time.Second)
		if wrong := s.holdersOf(t, everyone, batches[1]) | r.signersOf(batches[1]); wrong != 0 {
			t.Fatalf("servers %010b have stored, or signed for, a batch with six votes", wrong)
		}
		r.send(everyone&^six, bare(batches[0]), item{part: batches[1]}, bare(batches[2]))
		time.Sleep(2 * time.Second)
		r.expectReceipts(everyone, batches[1])
	})
}

// A batch is agreed at one server only, which hears all six of its other voters. Its neighbour is stored everywhere.
func TestAnItemIsNotSecuredWithItsNeighbour(t *testing.T) {
	const favoured = 9
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		batches := nextOfEach(s.writing(t, 2))
		neighbour, lone := batches[0], batches[1]
		s.tellPeers(accomplices, "", agreesOnlyFor(servers(favoured)))
		voters := laggards.With(6)
		r := s.relay(t, everyone)
		r.send(voters, carried(neighbour, lone)...)
		r.send(everyone&^voters, item{part: neighbour}, bare(lone))
		time.Sleep(pushingTime)
		if stored := s.holdersOf(t, everyone, lone); stored != servers(favoured) {
			t.Fatalf("the test cannot tell: servers %010b have stored the batch", stored)
		}
		r.expectReceipts(0, lone)
		r.expectReceipts(everyone&^accomplices, neighbour)
	})
}

// R36. Six servers vote for a batch. The relay repeats its parcel with the batch bare, and finds a seventh voter
// only when their echoes have expired. By then any of them might have a new disk.
func TestARepeatedParcelKeepsNoEchoFresh(t *testing.T) {
	const listener = 0
	for name, last := range map[string]int{"the listener votes last": listener, "a peer votes last": 6} {
		for _, wait := range []time.Duration{0, quorum.PeerFreshFor} {
			t.Run(fmt.Sprint(name, " after ", wait), func(t *testing.T) {
				onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
					s.startAll(t)
					batches := nextOfEach(s.writing(t, 2))
					whole, withBare := carried(batches...), []item{{part: batches[0]}, bare(batches[1])}
					s.tellPeers(everyone, "", deafToQuestions)
					early := servers(0, 1, 2, 3, 4, 5, 6).Without(last)
					r := s.relay(t, everyone)
					r.send(early, whole...)
					for range wait / time.Second {
						time.Sleep(time.Second)
						r.send(everyone.Without(last), withBare...)
						r.send(early&servers(listener), whole...)
					}
					time.Sleep(byEchoes)
					r.send(servers(listener, last), whole...)
					time.Sleep(pushingTime)
					if isStored := s.has(t, listener, batches[1]); isStored != (wait == 0) {
						t.Errorf("the listener has stored the batch: %v", isStored)
					}
				})
			})
		}
	}
}

// R26. The others are saved by their echoes, so their root is the same everywhere, and the connections go on.
func TestJunkInAParcelCostsOnlyItself(t *testing.T) {
	changed := func(p *part, change func(*chain.Batch)) []*part {
		batch := *p.batch
		change(&batch)
		return []*part{{checkpoint: p.checkpoint, batch: &batch}}
	}
	for name, forge := range map[string]func(*testing.T, *host) []*part{
		"a wrong ticket": func(_ *testing.T, h *host) []*part {
			return changed(h.batch(perBatch, chain.More), func(b *chain.Batch) { clear(b.Tickets[:]) })
		},
		"another signature": func(_ *testing.T, h *host) []*part {
			return changed(h.batch(perBatch, chain.More), func(b *chain.Batch) { b.Signature[0]++ })
		},
		"other shares under the true ticket": func(_ *testing.T, h *host) []*part {
			return changed(h.batch(perBatch, chain.More), func(b *chain.Batch) { b.Codeword = filler(int(b.Size), 1) })
		},
		"a rival of a saved batch": func(t *testing.T, h *host) []*part {
			rival := steal(t, h).thief.batch(perBatch, chain.More)
			h.batch(perBatch, chain.More)
			h.save(t)
			return []*part{rival}
		},
		"a revoked host": func(t *testing.T, h *host) []*part {
			h.site.amend(t, everyone, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, h.link()) })
			return []*part{h.batch(perBatch, chain.More), h.batch(perBatch, chain.More)}
		},
		"a host that some servers know to be revoked": func(t *testing.T, h *host) []*part {
			h.site.amend(t, servers(0, 1, 2, 3, 4), func(c *trust.Cluster) { c.Revoked = append(c.Revoked, h.link()) })
			return []*part{h.batch(perBatch, chain.More), h.batch(perBatch, chain.More)}
		},
		"a checkpoint that is not signed": func(_ *testing.T, h *host) []*part {
			h.begin().checkpoint.Signature[0]++
			return []*part{h.batch(perBatch, chain.More), h.batch(perBatch, chain.More)}
		},
		"a checkpoint whose rival is saved": func(t *testing.T, h *host) []*part {
			thief := steal(t, h).thief
			thief.begin()
			h.epoch(t, 0, chain.More)
			return []*part{thief.batch(perBatch, chain.More)}
		},
		"numbers beyond its epoch": func(_ *testing.T, h *host) []*part {
			return changed(h.batch(perBatch, chain.More), func(b *chain.Batch) {
				b.FirstSeq = chain.MaxSeq
				b.Fingerprint = b.Sum()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
				s.startAll(t)
				hosts := s.writing(t, 3)
				r := s.relay(t, everyone)
				junk := forge(t, hosts[2])
				for range 3 {
					honest := nextOfEach(hosts[:2])
					r.send(everyone, carried(slices.Concat(honest[:1], junk, honest[1:])...)...)
					time.Sleep(byEchoes)
					r.expectReceipts(everyone, honest...)
				}
				time.Sleep(quorum.PeerFreshFor)
				r.expectReceipts(0, junk...)
				for _, p := range junk {
					if stored := s.holdersOf(t, everyone, p); stored != 0 {
						t.Errorf("servers %010b have stored the junk", stored)
					}
				}
			})
		})
	}
}

func TestABatchInSeveralPlacesIsStoredOnceAndAnsweredInEach(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		hosts := s.writing(t, 2)
		batches := nextOfEach(hosts)
		main, spare := s.relay(t, everyone), s.relay(t, everyone)
		main.send(everyone, carried(batches[0], batches[1], batches[0])...)
		spare.send(everyone, carried(batches[1], batches[0])...)
		time.Sleep(byEchoes)
		spare.send(everyone, carried(batches[0], batches[0])...)
		time.Sleep(byEchoes)
		for _, r := range []*packer{main, spare} {
			r.expectReceipts(everyone, batches...)
			r.expectAllAnswered()
		}
		if stored := s.shares(t, 0, hosts[0].Stream()); len(stored) != 1 {
			t.Errorf("a server has %d shares of the one batch", len(stored))
		}
	})
}

// R32. The main relay gives each server many roots that no other has.
func TestMintedRootsDoNotHoldUpAHedge(t *testing.T) {
	for _, roots := range []int{1, 8, 200} {
		t.Run(fmt.Sprint(roots), func(t *testing.T) {
			onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
				s.startAll(t)
				batches := nextOfEach(s.writing(t, 2))
				s.tellPeers(everyone, "", deafToQuestions)
				main, spare := s.relay(t, everyone), s.relay(t, everyone)
				random := rand.New(rand.NewPCG(1, 2))
				for server := range everyone.All() {
					for range roots {
						main.send(servers(server), item{part: batches[0]}, bare(&part{batch: offers.Filler(random).Batch}))
					}
				}
				time.Sleep(byEchoes)
				main.expectReceipts(0, batches[0])
				spare.send(everyone, carried(batches...)...)
				time.Sleep(byEchoes)
				spare.expectReceipts(everyone, batches...)
			})
		})
	}
}

// A thief has one batch in an honest relay's parcel, and a liar tells him the other names. He repeats that parcel, with
// all others bare, before the last servers have got it. The echoes of those must still find his neighbours.
func TestRepeatsOfAnHonestRootDoNotHoldUpItsOtherItems(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		batches := nextOfEach(s.writing(t, 2))
		victim, thiefs := batches[0], batches[1]
		s.tellPeers(everyone, "", deafToQuestions)
		honest, thief := s.relay(t, everyone), s.relay(t, everyone)
		near := servers(0, 1, 2, 3, 4)
		honest.send(near, carried(victim, thiefs)...)
		time.Sleep(20 * time.Millisecond)
		for range 200 {
			thief.send(near, bare(victim), item{part: thiefs})
		}
		time.Sleep(50 * time.Millisecond)
		honest.send(everyone&^near, carried(victim, thiefs)...)
		time.Sleep(byEchoes)
		honest.expectReceipts(everyone, victim)
	})
}

// A killed host's last batch has reached five servers by each of its relays, and so has no root with seven echoes.
func TestABatchThatIsSplitBetweenTwoParcelsIsKept(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		batches := nextOfEach(s.writing(t, 3))
		five := servers(0, 1, 2, 3, 4)
		main, spare := s.relay(t, everyone), s.relay(t, everyone)
		main.send(five, carried(batches[0], batches[1])...)
		spare.send(everyone&^five, carried(batches[2], batches[0])...)
		time.Sleep(time.Second)
		main.expectReceipts(five, batches[0])
		spare.expectReceipts(everyone&^five, batches[0])
	})
}

// On a narrow link, a parcel reaches one server only when the echoes of the one before have expired.
func TestAParcelWhoseColumnsNeverOverlapIsSaved(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		batches := nextOfEach(s.writing(t, 2))
		s.stop(laggards)
		seven := everyone &^ laggards
		r := s.relay(t, seven)
		for range 3 {
			for server := range seven.All() {
				r.send(servers(server), carried(batches...)...)
				for range 12 {
					time.Sleep(time.Second)
					r.ping()
				}
			}
		}
		r.expectReceipts(seven, batches...)
	})
}

// R28. The seventh vote comes after the revocation. The four that do not know of that store the batch, and repair may spread it.
func TestAHostThatIsRevokedWhileItsParcelWaitsGetsNoReceipt(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		hosts := s.writing(t, 2)
		batches := nextOfEach(hosts)
		six := servers(0, 1, 2, 3, 4, 5)
		r := s.relay(t, everyone)
		r.send(six, carried(batches...)...)
		time.Sleep(byEchoes)
		s.amend(t, six, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, hosts[0].link()) })
		r.send(everyone&^six, carried(batches...)...)
		time.Sleep(pushingTime)
		r.expectReceipts(everyone, batches[1])
		if wrong := r.signersOf(batches[0]) & six; wrong != 0 {
			t.Errorf("servers %010b have signed for the batch of a host that they know to be revoked", wrong)
		}
	})
}

// R28. Four honest servers vote, and three liars keep their votes back until every server knows of the revocation.
func TestAHostThatIsRevokedWhileItsParcelWaitsIsNotStored(t *testing.T) {
	onSimulatedTime(t, marked, accomplices, func(t *testing.T, s *site) {
		s.startAll(t)
		hosts := s.writing(t, 2)
		batches := nextOfEach(hosts)
		r := s.relay(t, everyone)
		r.send(holders, carried(batches...)...)
		time.Sleep(byEchoes)
		s.amend(t, everyone, func(c *trust.Cluster) { c.Revoked = append(c.Revoked, hosts[0].link()) })
		s.tellPeers(accomplices, "", agreesToAll)
		time.Sleep(pushingTime)
		if stored := s.holdersOf(t, holders, batches[1]); stored != holders {
			t.Fatalf("the test cannot tell: servers %010b have stored the neighbour", stored)
		}
		if wrong := s.holdersOf(t, everyone&^accomplices, batches[0]); wrong != 0 {
			t.Errorf("servers %010b have stored the batch of a host that they know to be revoked", wrong)
		}
	})
}

// R37. An honest relay packs no unmarked batch. Its receipt is for the fingerprint, so its signature has to be checked.
func TestAnUnmarkedBatchInAParcelIsSignedForByItself(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		old := s.host("old")
		old.flipsMarks = true
		old.epoch(t, 0, chain.More)
		batches := nextOfEach(append(s.writing(t, 1), old))
		tickets := old.Epoch.Signer.Tickets
		unsigned := old.batch(perBatch, chain.More)
		unsigned.batch.Signature[0]++
		for server := range tickets {
			unsigned.batch.Tickets[server] = unsigned.batch.Ticket(&tickets[server])
		}
		r := s.relay(t, everyone)
		r.send(everyone, carried(batches[0], batches[1], unsigned)...)
		time.Sleep(byEchoes)
		r.expectReceipts(everyone, batches...)
		r.expectReceipts(0, unsigned)
	})
}
