package retiring

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestAnOrderIsPublishedOnlyOnFreshProof(t *testing.T) {
	order := trust.Retirement{Host: "web", Life: 1, Epoch: 5}
	life := chain.RetiredStream(&order)
	ends := map[rune]End{
		's': {Stream: life, Last: Last{Epoch: 5}},                  // silent
		'l': {Stream: life, Last: Last{Epoch: 6}},                  // later
		'r': {Stream: life, Last: Last{Epoch: 6}, IsRefused: true}, // refused
	}
	const proven, refuted, unknown = 0, 1, 2
	for said, want := range map[string]int{
		"ssssssslll": proven,
		"rrrr":       proven,
		"ssssssllll": refuted,
		"rrrlllllll": refuted,
		"ssssssl":    unknown,
		"":           unknown,
	} {
		var answers Answers
		for server, letter := range said {
			end := ends[letter]
			answers.Signed = append(answers.Signed, Answer{Server: uint8(server), Ends: []End{end, end}})
		}
		recheck := NewRecheck([]trust.Retirement{order}, &answers)
		lists := [][]trust.Retirement{proven: recheck.Proven, refuted: recheck.Refuted, unknown: recheck.Unknown}
		if len(lists[want]) != 1 {
			t.Errorf("the answers %q give %+v", said, recheck)
		}
	}
}
