package attack

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Servers of 93b3c97c kept only the order in force. So a stop that an expiry has replaced, and a plain retirement, have left the same order.
func TestAnExhibitNamesTheOrderThatEndedItsLifeWhateverItsKind(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.AddRegistrar("provisioning", "other-*")
		check(t, durable.WriteFile(s.office.Disk(), s.file, s.Cluster.Marshal()))
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Stop)
		h.save(t)

		exhibit := func(stops, inForce []trust.Retirement) (revoked, retired int) {
			told := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
				switch question.Kind() {
				case wire.KindAskStops:
					return []wire.Message{&wire.Retirements{List: stops}}
				case wire.KindAskRetirements:
					return []wire.Message{&wire.Retirements{List: inForce}}
				}
				return nil
			}}
			request := rebuild.ExhibitRequest{Places: []rebuild.Place{{Host: h.name(), Life: 1, Seq: 1}}}
			_, shows, err := s.investigator(t).hears(everyone, told).Exhibit(t.Context(), request)
			check(t, err)
			return len(shows.RevokedLives), len(shows.RetiredLives)
		}
		stop := *s.Stop(h.name(), 1, time.Now())
		retirement := stop
		retirement.Enrollment, retirement.Epoch, retirement.Checkpoint = h.Enrollment.Digest(), 1, h.Tip.Checkpoint
		check(t, retirement.Sign(s.Cluster, s.Authority))
		others := *s.Stop("other-1", 1, time.Now())

		for name, c := range map[string]struct {
			stops, inForce   trust.Retirement
			revoked, retired int
		}{
			"a stop of another life":         {others, others, 0, 0},
			"a stop that is in force":        {others, stop, 1, 0},
			"a stop of which a copy is kept": {stop, retirement, 1, 0},
			"only a retirement":              {others, retirement, 0, 1},
		} {
			revoked, retired := exhibit([]trust.Retirement{c.stops}, []trust.Retirement{c.inForce})
			if revoked != c.revoked || retired != c.retired {
				t.Errorf("after %s, the exhibit names %d lives as revoked and %d as retired", name, revoked, retired)
			}
		}
	})
}

// Servers of 93b3c97c refuse the question, and may have put a retirement in the place of a stop.
func TestNoExhibitIsMadeUnlessSevenServersSayWhetherItsLifeWasStopped(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.AddRegistrar("provisioning", "other-*")
		check(t, durable.WriteFile(s.office.Disk(), s.file, s.Cluster.Marshal()))
		s.startAll(t)
		h := s.host("web")
		h.epoch(t, 1, chain.Stop)
		h.save(t)

		refusing := &hostile.Story{Instead: func(_ int, question wire.Message) []wire.Message {
			if question.Kind() == wire.KindAskStops {
				return []wire.Message{&wire.Error{Code: wire.CodeInvalid, Text: "unknown question"}}
			}
			return nil
		}}
		request := rebuild.ExhibitRequest{Places: []rebuild.Place{{Host: h.name(), Life: 1, Seq: 1}}}
		_, _, err := s.investigator(t).hears(servers(0, 1, 2), refusing).Exhibit(t.Context(), request)
		check(t, err)
		_, _, err = s.investigator(t).hears(servers(0, 1, 2, 3), refusing).Exhibit(t.Context(), request)
		if !errors.Is(err, rebuild.ErrTooFewServers) {
			t.Errorf("four servers say nothing of stops, and the exhibit ends with %v", err)
		}
	})
}
