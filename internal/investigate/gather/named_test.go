package gather

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func newRegisteredLife(registrar *fixture.Registrar, life uint32, epochs int) *stream {
	s := &stream{Host: registrar.Enroll("web-1", life)}
	for range epochs {
		s.seal(chain.Turn, []byte("entry"))
	}
	return s
}

// naming is the conduct of a server that has one life, and names its enrollment.
func naming(s *stream) conduct {
	return func(c *call) error {
		c.stream = s
		switch c.question.(type) {
		case *wire.AskStatement:
			m := c.statement(c.life()).(*wire.Statement)
			m.NamesEnrollments = true
			m.Lives[0].Enrollment = s.Enrollment.Digest()
			m.Sign(c.World.Cluster.ID(), c.World.Servers[c.server].Link())
			return c.send(m)
		case *wire.AskHeads:
			last := s.epochs[len(s.epochs)-1]
			head := &wire.Listed{Stream: s.Stream(), Outline: chain.Outline{Epoch: last.Epoch, Spans: []chain.Span{last.batch.Span()}}}
			return c.send(head, &wire.Mark{State: chain.Ready, ClusterDigest: c.World.Cluster.Digest()})
		}
		return honest(c)
	}
}

// The host's life was saved on four honest servers and three liars, who now show what a registrar's thief has sealed.
func TestAStolenRegistrarAndThreeLiarsChangeNoReading(t *testing.T) {
	t.Parallel()
	registrar := fixture.New().AddRegistrar("stolen", "*")
	saved := newRegisteredLife(registrar, 1, 3)
	for name, liar := range map[string]conduct{
		"a longer rival":         naming(newRegisteredLife(registrar, 1, 70)),
		"an invented life":       naming(newRegisteredLife(registrar, 2, 70)),
		"shares without a name":  honest,
		"a denial of everything": empty,
	} {
		t.Run(name, func(t *testing.T) {
			r := saved.rebuild(t, group{3, liar}, group{3, empty}, group{1, naming(saved)}, group{3, after(3*time.Second, naming(saved))})
			if r.entries != 3 || r.lastEpoch != 3 || !quorum.HeardEnough(r.heardOnWhereToLook) {
				t.Errorf("with slow holders, %d entries came, up to epoch %d, on the word of %d", r.entries, r.lastEpoch, r.heardOnWhereToLook)
			}
			r = saved.rebuild(t, group{3, liar}, group{7, naming(saved)})
			if r.entries != 3 || r.lastEpoch != 3 || r.signedEnds > 0 || !quorum.HeardEnough(r.heardOnWhereToLook) {
				t.Errorf("%d entries and %d signed ends came, up to epoch %d, on the word of %d", r.entries, r.signedEnds, r.lastEpoch, r.heardOnWhereToLook)
			}
			r = saved.rebuild(t, group{3, liar}, group{3, empty}, group{3, naming(saved)}, group{1, down})
			if quorum.HeardEnough(r.heardOnWhereToLook) {
				t.Errorf("with a holder down, %d entries pass for all", r.entries)
			}
		})
	}
}

// All four holders must name the enrollment, or nothing of the life counts.
func TestAHolderThatLosesAConnectionCostsARegistrarsLifeNothing(t *testing.T) {
	t.Parallel()
	saved := newRegisteredLife(fixture.New().AddRegistrar("provisioning", "*"), 1, 3)
	if r := saved.rebuild(t, group{6, empty}, group{3, naming(saved)}, group{1, losing(1, naming(saved))}); r.entries != 3 {
		t.Errorf("%d of 3 entries came", r.entries)
	}
}

func TestAStolenRegistrarAndThreeLiarsChangeNoCensus(t *testing.T) {
	t.Parallel()
	registrar := fixture.New().AddRegistrar("stolen", "*")
	saved := newRegisteredLife(registrar, 1, 3)
	for _, life := range []uint32{1, 2} {
		r := saved.newTrial(group{3, naming(newRegisteredLife(registrar, life, 9))}, group{7, after(time.Second, naming(saved))})
		synctest.Test(t, func(t *testing.T) {
			g := New(r, patience)
			defer g.Close()
			ends, heard, err := g.ListStreams(t.Context(), func(string) bool { return true })
			if err != nil || !quorum.HeardEnough(heard) || len(ends) != 1 || ends[0].Epoch != 3 || *ends[0].Enrollment != *saved.Enrollment {
				t.Errorf("with a false life %d, %d servers list %+v: %v", life, heard, ends, err)
			}
		})
	}
}
