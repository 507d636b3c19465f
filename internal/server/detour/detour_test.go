package detour

import (
	"log/slog"
	"testing"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func TestTheHelpersThatAreHeardTakeTurns(t *testing.T) {
	cluster := &trust.Cluster{Servers: make([]trust.Server, disperse.Servers)}
	for i, site := range "aaaabbbccc" {
		cluster.Servers[i].Site = string(site)
	}
	r := NewRouter(nil, 4, func() *trust.Cluster { return cluster }, nil, slog.New(slog.DiscardHandler))
	r.setDetour(t.Context(), "c", true, 0b1110000000)
	for heard, want := range map[disperse.Set]disperse.Set{0b1100101: 0b0101, 0b1100000: 0b1111} {
		r.setHeard(heard)
		var called disperse.Set
		for range 4 {
			helper, _ := r.nextHelper(cluster, 9)
			called = called.With(helper)
		}
		if called != want {
			t.Errorf("with %b heard, the calls went through %b", heard, called)
		}
	}
}

// Server 4 takes no calls from this site.
func TestAPartOfASiteKeepsADetourOnlyWhileSavesNeedIt(t *testing.T) {
	const far, silent = disperse.Set(0b1110000), disperse.Set(0b10000)
	const sixOthers, fiveOthers = disperse.Set(0b11101110), disperse.Set(0b11101100)
	r := NewRouter(nil, 0, nil, nil, slog.New(slog.DiscardHandler))
	expect := func(heard, want disperse.Set) {
		t.Helper()
		if lost := r.lostOf("b", far, heard); lost != want {
			t.Errorf("with %b heard, it judges the site by %b", heard, lost)
		}
	}
	expect(sixOthers, 0)
	expect(fiveOthers, silent)
	r.setDetour(t.Context(), "b", true, silent)
	expect(fiveOthers|silent, silent)
	expect(sixOthers|silent, far)
}
