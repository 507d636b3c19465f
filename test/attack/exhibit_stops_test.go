package attack

import (
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Servers of 93b3c97c keep only the order that is in force.
func TestAnExhibitWarnsOfAStopThatOldServersWereGiven(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.AddRegistrar("provisioning", "other-*")
		check(t, durable.WriteFile(s.office.Disk(), s.file, s.Cluster.Marshal()))
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Stop)
		h.save(t)

		warns := func(inForce *trust.Retirement) bool {
			old := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
				switch question.Kind() {
				case wire.KindAskStops:
					return []wire.Message{&wire.Error{Code: wire.CodeInvalid, Text: "unknown question"}}
				case wire.KindAskRetirements:
					return []wire.Message{&wire.Retirements{List: []trust.Retirement{*inForce}}}
				}
				return nil
			}}
			request := rebuild.ExhibitRequest{Places: []rebuild.Place{{Host: h.name(), Life: 1, Seq: 1}}}
			_, shows, err := s.investigator(t).hears(everyone, old).Exhibit(t.Context(), request)
			check(t, err)
			return len(shows.RevokedLives) == 1
		}
		order := s.Stop(h.name(), 1, time.Now())
		if !warns(order) {
			t.Error("an exhibit does not say that the life is revoked")
		}
		order.Enrollment, order.Epoch, order.Checkpoint = h.Enrollment.Digest(), 1, h.Tip.Checkpoint
		check(t, order.Sign(s.Cluster, s.Authority))
		warnsAfterExpiry := warns(order)
		knownbug.Expect(t, "an expiry on old servers has put a retirement in the place of the stop", func(t testing.TB) {
			if !warnsAfterExpiry {
				t.Error("an exhibit does not say that the life is revoked")
			}
		})
	})
}
