package agree

import (
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// BenchmarkCount is all the counting of 400,000 batches a second from forty relays. Three peers echo before
// the server's own vote, and six after it. Between two beats it pushes the count out of the processor's nearer caches.
func BenchmarkCount(b *testing.B) {
	b.Run("by name", func(b *testing.B) { benchmarkCount(b, false) })
	b.Run("in runs", func(b *testing.B) { benchmarkCount(b, true) })
}

type countedBeat struct {
	names         []chain.Hash
	places        []Place
	echoes, words [disperse.Servers]Frame
	firstTally    uint32
}

func benchmarkCount(b *testing.B, inRuns bool) {
	const relays, run, perBeat = 40, 50, 40 * 50
	c := NewCount[int](1<<19, 0x9e3779b97f4a7c15)
	var rolls []RollID
	for id := range RollID(relays) {
		rolls = append(rolls, 1+id)
	}
	c.KeepRolls(slices.Values(rolls))
	echoer := NewEchoer(Key{})
	for peer := 1; peer < disperse.Servers; peer++ {
		c.Connect(peer, Key{}, 0)
	}
	names, ballots, otherWork := someNames(500*perBeat), make([]int, perBeat), make([]byte, 8<<20)

	var beats []*countedBeat
	var now, spent time.Duration
	var nonce Nonce
	for n := 0; b.Loop(); n++ {
		now += 5 * time.Millisecond
		next := &countedBeat{names: names[n%500*perBeat:][:perBeat], places: make([]Place, perBeat)}
		echoes, words := Frame{First: uint32(n * perBeat)}, Frame{}
		for i := range perBeat {
			words.Stored = append(words.Stored, echoes.First+uint32(i))
			if !inRuns {
				echoes.Echoes = echoer.Append(echoes.Echoes, &next.names[i])
				continue
			}
			next.places[i] = Place{Roll: rolls[i/run], Serial: uint32(n*run + i%run)}
			if i%run == 0 {
				echoes.Runs = append(echoes.Runs, Run{First: next.places[i], Length: run, Tag: echoer.TagOfRun(DigestOf(next.names[i : i+run]))})
			}
		}
		if n%200 == 0 {
			nonce[0]++
		}
		echoes.Nonce, words.Nonce = nonce, nonce
		for peer := 1; peer < disperse.Servers; peer++ {
			next.echoes[peer], next.words[peer] = echoes, words
			if n%200 == 0 {
				c.NoteNonce(peer, nonce, now)
			}
		}
		beats = append(beats[max(0, len(beats)-9):], next)
		clear(otherWork)

		began := time.Now()
		for i := 0; inRuns && i < perBeat; i += run {
			c.Learn(next.places[i], next.names[i:i+run], true, now)
		}
		for i, beat := range beats {
			switch age := len(beats) - 1 - i; age {
			case 0:
				for peer := 1; peer <= 3; peer++ {
					c.Hear(peer, &beat.echoes[peer], now)
				}
			case 1:
				beat.firstTally = c.Open(ballots, beat.names, beat.places, now)
			case 4:
				for peer := 4; peer < disperse.Servers; peer++ {
					c.Hear(peer, &beat.echoes[peer], now)
				}
			case 5:
				for i := range uint32(perBeat) {
					c.NoteStored(beat.firstTally+i, 0, now)
				}
			case 9:
				for peer := 1; peer < disperse.Servers; peer++ {
					c.Hear(peer, &beat.words[peer], now)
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
