package attack

import (
	"errors"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

func (s *site) narrowClient(t *testing.T, narrowing trust.Narrowing) (*wire.Client, trust.Key) {
	key, grant := s.Investigator("*")
	grant.Narrowing = narrowing
	check(t, grant.Sign(s.Cluster, s.Authority))
	client := wire.NewClientOn(s.office, s.Cluster, wire.AsInvestigator(key, grant))
	t.Cleanup(func() { client.Close() })
	return client, grant.Link
}

func isDenied(err error) bool {
	refusal, ok := errors.AsType[*wire.Error](err)
	return ok && refusal.Code == wire.CodeDenied
}

// R40. The holder asks the servers himself, so no check of the commands' is in his way.
func TestANarrowGrantOpensNoMoreThanItSays(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		stream := chain.Stream{Host: hostIn(dir).Host, Life: 1}
		w := s.writer(t, dir)
		w.save(t, 1, 5)
		time.Sleep(2 * time.Minute)
		since := time.Now().Truncate(time.Second)
		time.Sleep(3 * time.Minute)
		request := hostIn(dir)
		request.Since = time.Now()
		w.save(t, 6, 10)
		check(t, w.close(patient(t)))

		// This server receives the whole past after the grant's beginning.
		s.wipe(t, 9)
		s.waitGreen(t, everyone)
		watcher, _ := s.narrowClient(t, trust.Narrowing{NoEntries: true})
		late, _ := s.narrowClient(t, trust.Narrowing{Since: since})
		fetch := wire.Fetch{Stream: stream, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints | wire.KeyShares}
		var first []byte
		for server := range disperse.Servers {
			check(t, late.Ask(patient(t), server, &fetch, func(f wire.Frame) error {
				var held wire.HeldCheckpoint
				if f.Decode(&held) != nil {
					return nil
				}
				checkpoint, err := chain.ParseCheckpoint(held.Checkpoint)
				if err != nil {
					return err
				}
				if checkpoint.Epoch == 1 {
					first = checkpoint.Append(nil)
				}
				if isLate := checkpoint.Time >= since.UnixMicro(); isLate != (held.KeyShare != nil) {
					t.Errorf("server %d, epoch %d: is it late enough? %v. Is it opened? %v", server, checkpoint.Epoch, isLate, !isLate)
				}
				return nil
			}))
		}
		for _, client := range []*wire.Client{watcher, late} {
			if err := client.Ask(patient(t), 0, &wire.AskSalvage{Checkpoints: [][]byte{first}}, nil); first == nil || !isDenied(err) {
				t.Errorf("a salvage ends with %v", err)
			}
		}
		data := fetch
		data.Want = wire.Headers | wire.Data
		for _, part := range []*wire.Fetch{&fetch, &data} {
			if err := watcher.Ask(patient(t), 0, part, func(wire.Frame) error { return nil }); !isDenied(err) {
				t.Errorf("a watcher's fetch of %b ends with %v", part.Want, err)
			}
		}

		v := s.newNarrowInvestigator(t, trust.Narrowing{Since: since})
		defer v.Close()
		v.rebuild(t, request).is(t, "intact; valid 6-10")
		v.rebuild(t, hostIn(dir)).is(t, "incomplete; valid 6-10; unavailable 1-5")
	})
}

// Promise 21. The host stopped cleanly before the grant's date, and the window lies wholly within the grant.
func TestALifeThatEndedBeforeAGrantLeavesNoLaterWindowIncomplete(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		w.save(t, 1, 5)
		check(t, w.close(patient(t)))
		time.Sleep(time.Minute)
		since := time.Now().Truncate(time.Second)
		time.Sleep(4 * time.Minute)
		request := hostIn(dir)
		request.Since = time.Now()
		s.investigator(t).rebuild(t, request).is(t, "intact; valid")

		v := s.newNarrowInvestigator(t, trust.Narrowing{Since: since})
		defer v.Close()
		v.rebuild(t, request).is(t, "open; valid; open-end 1-")
	})
}

// R40. Server 9 receives the whole past after the period has ended.
func TestAGrantForAPastPeriodOpensThatAndNothingLater(t *testing.T) {
	onSimulatedTime(t, marked, 0, func(t *testing.T, s *site) {
		s.startAll(t)
		dir, _ := s.enroll(t, "web")
		w := s.writer(t, dir)
		w.save(t, 1, 5)
		request := hostIn(dir)
		request.Until = time.Now()
		period := trust.Narrowing{Until: request.Until.Add(trust.EdgeOfAGrant).Truncate(time.Second)}
		time.Sleep(5 * time.Minute)
		w.save(t, 6, 10)
		check(t, w.close(patient(t)))
		s.wipe(t, 9)
		s.waitGreen(t, everyone)

		client, _ := s.narrowClient(t, period)
		fetch := wire.Fetch{Stream: chain.Stream{Host: request.Host, Life: 1}, Epochs: chain.Everything, Indexes: chain.Everything, Want: wire.Checkpoints | wire.KeyShares}
		var last []byte
		for server := range disperse.Servers {
			check(t, client.Ask(patient(t), server, &fetch, func(f wire.Frame) error {
				var held wire.HeldCheckpoint
				if f.Decode(&held) != nil {
					return nil
				}
				checkpoint, err := chain.ParseCheckpoint(held.Checkpoint)
				if err != nil {
					return err
				}
				last = checkpoint.Append(nil)
				if isEarly := checkpoint.Time <= period.Until.UnixMicro(); isEarly != (held.KeyShare != nil) {
					t.Errorf("server %d, epoch %d: is it early enough? %v. Is it opened? %v", server, checkpoint.Epoch, isEarly, !isEarly)
				}
				return nil
			}))
		}
		if err := client.Ask(patient(t), 0, &wire.AskSalvage{Checkpoints: [][]byte{last}}, nil); last == nil || !isDenied(err) {
			t.Errorf("a salvage ends with %v", err)
		}

		v := s.newNarrowInvestigator(t, period)
		defer v.Close()
		v.rebuild(t, request).is(t, "intact; valid 1-5")
		v.rebuild(t, hostIn(dir)).is(t, "incomplete; valid 1-5; unavailable 6-10")
	})
}
