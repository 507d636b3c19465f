package gather

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/wire"
)

var mixtures = flag.Int("mixtures", 150, "how many TestFourHoldersSufficeInAnyCompany draws")

// A mixture is ten servers that were drawn at random.
type mixture struct {
	random *rand.Rand
	groups []group
	names  []string
}

func (m *mixture) add(name string, c conduct) {
	at := m.random.IntN(len(m.groups) + 1)
	m.groups = append(m.groups, group{1, c})
	m.names = append(m.names, name)
	last := len(m.groups) - 1
	m.groups[at], m.groups[last] = m.groups[last], m.groups[at]
	m.names[at], m.names[last] = m.names[last], m.names[at]
}

// addByStep adds a server that has one of some conducts for statements, one for outlines and one for fetches.
func (m *mixture) addByStep(role string, draw func() (string, conduct)) {
	var names [3]string
	var conducts [3]conduct
	for step := range conducts {
		names[step], conducts[step] = draw()
	}
	m.add(fmt.Sprint(role, names), on(wire.KindAskStatement, conducts[0], on(wire.KindAskOutlines, conducts[1], conducts[2])))
}

// addHonest adds a server that may be late at each step, and may lose so many connections.
func (m *mixture) addHonest(role string, truly conduct, losses int) {
	m.addByStep(role, func() (string, conduct) {
		delay := []time.Duration{time.Millisecond, time.Millisecond, time.Second, patience / 2, justInTime}[m.random.IntN(5)]
		if losses == 0 || m.random.IntN(4) > 0 {
			return delay.String(), exceptProbes(after(delay, truly))
		}
		losses--
		return "fails once", losing(1, truly)
	})
}

// losing is the conduct of a server that loses its first connections.
func losing(connections int32, then conduct) conduct {
	var calls atomic.Int32
	return exceptProbes(func(c *call) error {
		if calls.Add(1) <= connections {
			return down(c)
		}
		return then(c)
	})
}

func (m *mixture) lie() (string, conduct) {
	lies := []struct {
		name string
		conduct
	}{
		{"true", honest},
		{"empty", empty},
		{"down", down},
		{"stalls", exceptProbes(after(time.Hour, honest))},
		{"silent", after(time.Hour, honest)},
		{"invents", on(wire.KindAskStatement, claims(2), on(wire.KindAskOutlines, exceptProbes(boasts), empty))},
	}
	lie := lies[m.random.IntN(len(lies))]
	return lie.name, lie.conduct
}

// R18. Four honest holders are up, however slow. Three servers lie, and the rest are down or hold nothing.
func TestFourHoldersSufficeInAnyCompany(t *testing.T) {
	t.Parallel()
	s := newStream(3)
	for seed := range uint64(*mixtures) {
		m := &mixture{random: rand.New(rand.NewPCG(seed, 0))}
		for range disperse.Needed {
			m.addHonest("holder", honest, 3)
		}
		for range disperse.Liars {
			m.addByStep("liar", m.lie)
			if m.random.IntN(4) > 0 {
				m.add("down", down)
			} else {
				m.addHonest("empty", empty, 1)
			}
		}
		r := s.newTrial(m.groups...)
		r.run(t, Job{Window: chain.Whole, Among: 1 + 31*int(seed%2)})
		if r.entries != len(s.epochs) {
			t.Errorf("seed %d: %d of %d entries, on the word of %d, after %v, from %q", seed, r.entries, len(s.epochs), min(r.heard, r.heardOnWhereToLook), r.took, m.names)
		}
	}
}

func TestFourHoldersThatAllLoseTheirFirstConnectionsLoseNothing(t *testing.T) {
	t.Parallel()
	servers := []group{{3, down}, {3, empty}}
	for range disperse.Needed {
		servers = append(servers, group{1, losing(maxTries-1, honest)})
	}
	if r := newStream(3).rebuild(t, servers...); r.entries != 3 {
		t.Errorf("%d of 3 entries after %v", r.entries, r.took)
	}
}

// It has no statement when the outlines are asked for, and so gives no listing.
func TestAHolderThatLosesAConnectionAtTwoStepsLosesNothing(t *testing.T) {
	t.Parallel()
	holder := on(wire.KindAskStatement, losing(1, after(time.Second, honest)), on(wire.KindFetch, losing(maxTries-1, honest), honest))
	if r := newStream(3).rebuild(t, group{3, down}, group{3, empty}, group{3, honest}, group{1, holder}); r.entries != 3 {
		t.Errorf("%d of 3 entries after %v", r.entries, r.took)
	}
}
