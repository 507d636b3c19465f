package agree

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/parcel"
)

// BenchmarkCount is all the counting of 400,000 batches a second from forty relays. Three peers echo before
// the server's own vote, and six after it. Between two beats it pushes the count out of the processor's nearer caches.
func BenchmarkCount(b *testing.B) {
	b.Run("alone", func(b *testing.B) { benchmarkCount(b, 1) })
	b.Run("in parcels", func(b *testing.B) { benchmarkCount(b, 50) })
}

type countedBeat struct {
	roots         []chain.Hash
	ballots       []*namedVote
	echoes, words Frame
}

func benchmarkCount(b *testing.B, items int) {
	const perBeat = 40 * 50
	c := NewCount[*namedVote](1<<19, 0x9e3779b97f4a7c15)
	echoer := NewEchoer(Key{})
	for peer := 1; peer < disperse.Servers; peer++ {
		c.Connect(peer, Key{})
	}
	roots, otherWork := someNames(2000*perBeat/items), make([]byte, 8<<20)
	places := parcel.First(items)

	var beats []*countedBeat
	var now, spent time.Duration
	var nonce Nonce
	for n := 0; b.Loop(); n++ {
		now += 5 * time.Millisecond
		if n%200 == 0 {
			nonce[0]++
			for peer := 1; peer < disperse.Servers; peer++ {
				c.NoteNonce(peer, nonce, now)
			}
		}
		next := &countedBeat{roots: roots[n%2000*perBeat/items:][:perBeat/items], echoes: Frame{Nonce: nonce}}
		for i := range next.roots {
			next.echoes.Voted = append(next.echoes.Voted, echoer.Echo(&next.roots[i], places))
		}
		next.words = Frame{Nonce: nonce, Stored: next.echoes.Voted}
		for range perBeat {
			next.ballots = append(next.ballots, new(namedVote))
		}
		beats = append(beats[max(0, len(beats)-9):], next)
		clear(otherWork)

		began := time.Now()
		for i, beat := range beats {
			switch age := len(beats) - 1 - i; age {
			case 0:
				for peer := 1; peer <= 3; peer++ {
					c.Hear(peer, &beat.echoes, now)
				}
			case 1:
				for i := range beat.roots {
					c.Open(&beat.roots[i], places, 0, beat.ballots[i*items:][:items], now)
				}
			case 4:
				for peer := 4; peer < disperse.Servers; peer++ {
					c.Hear(peer, &beat.echoes, now)
				}
			case 5:
				for _, ballot := range beat.ballots {
					c.NoteStored(ballot)
				}
				c.TakeStored(now)
			case 9:
				for peer := 1; peer < disperse.Servers; peer++ {
					c.Hear(peer, &beat.words, now)
				}
				if secured := len(c.TakeSecured()); secured != perBeat {
					b.Fatalf("%d are secured", secured)
				}
			}
		}
		c.TakeAgreed()
		c.TakeLate(now)
		spent += time.Since(began)
	}
	b.ReportMetric(float64(spent)/float64(b.N)/perBeat, "ns/batch")
}
