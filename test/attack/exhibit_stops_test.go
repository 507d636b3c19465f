package attack

import (
	"errors"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/lab/hostile"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/wire"
	"github.com/shardwitness/shardwitness/rebuild"
)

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
