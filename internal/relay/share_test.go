package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/fanout"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A crowdedRelay is the smallest relay, on a fake clock and with no connections. Its servers answer nothing by themselves.
type crowdedRelay struct {
	*Relay
	t      *testing.T
	lastID uint64
}

// newCrowdedRelay returns one with so many hosts, which have been idle for a minute.
func newCrowdedRelay(t *testing.T, hosts int) (*crowdedRelay, []*session) {
	r := &crowdedRelay{Relay: &Relay{opened: time.Now(), fanout: fanout.New(fanout.Config{})}, t: t}
	r.roomSize = budget.MinMemory / memoryPerRequestMemory
	r.sessions.byKey = map[trust.Key]*session{}
	var sessions []*session
	for host := range hosts {
		sessions = append(sessions, r.connect(host))
	}
	time.Sleep(time.Minute)
	return r, sessions
}

// connect ends the host's earlier session, if it has one.
func (r *crowdedRelay) connect(host int) *session {
	key := trust.Key{byte(host), byte(host >> 8)}
	if earlier := r.sessions.byKey[key]; earlier != nil {
		earlier.closeRequests()
	}
	s := r.newSession(nil, nil, &trust.Enrollment{Link: key})
	r.sessions.byKey[key] = s
	return s
}

// offer reports whether the relay takes a batch of so many bytes.
func (r *crowdedRelay) offer(s *session, size int) bool {
	r.lastID++
	isOpen, err := s.openRequest(r.lastID, disperse.Expanded(size))
	if err != nil {
		r.t.Fatal(err)
	}
	if isOpen {
		s.stream.Offer(r.lastID, fanout.Offer{Checkpoint: new(fanout.Checkpoint)})
	}
	return isOpen
}

// save reports whether the session still had a request, which is then saved.
func (r *crowdedRelay) save(s *session) bool {
	id, wasOpen := s.stream.DropNewest()
	if wasOpen {
		s.Saved(id, nil)
	}
	return wasOpen
}

// R26. The thieves hold the half that goes to whoever asks first, and none holds more than one large batch.
// They take any room that comes free before the honest host can.
func TestManyStolenHostsLeaveAnotherRoomForTheLargestBatch(t *testing.T) {
	const idleHosts, step = 400, 100 * time.Millisecond
	for name, c := range map[string]struct {
		thieves, size int
		callAgain     bool
	}{
		"as large as its own": {thieves: 100, size: chain.MaxEntry},
		"a little smaller":    {thieves: 100, size: chain.MaxEntry * 9 / 10},
		"just enough thieves": {thieves: 26, size: chain.MaxEntry},
		"hundreds of thieves": {thieves: 300, size: chain.MaxEntry},
		"on new connections":  {thieves: 100, size: chain.MaxEntry, callAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, hosts := newCrowdedRelay(t, c.thieves+idleHosts)
				honest, neighbour := hosts[c.thieves], hosts[c.thieves+1]
				pass := func(d time.Duration) {
					for range d / step {
						r.offer(neighbour, 100)
						time.Sleep(step)
						r.save(neighbour)
						for thief := range c.thieves {
							if c.callAgain {
								hosts[thief] = r.connect(thief)
							}
							if len(hosts[thief].open) == 0 {
								r.offer(hosts[thief], c.size)
							}
						}
					}
				}
				for batch := range 3 {
					pass(20 * time.Second)
					if !r.offer(honest, chain.MaxEntry) {
						t.Fatalf("a host that has nothing open is turned away with batch %d", batch)
					}
					pass(step)
					if !r.save(honest) {
						t.Fatalf("batch %d is driven out before it is saved", batch)
					}
				}
				if used := r.room.Used(); used > r.roomSize {
					t.Errorf("the requests take %d bytes of %d", used, r.roomSize)
				}
			})
		})
	}
}

// R26. The thieves have only just taken the room, or the relay has not had the time to tell them from the host.
// In two cases honest hosts would look just the same. The host then has room as soon as its next small batch is saved.
func TestAHostThatHasNothingOpenGetsRoomAtOnce(t *testing.T) {
	const thieves, idleHosts = 100, 400
	for name, c := range map[string]struct {
		after                         time.Duration
		othersSave, isNew, looksAlike bool
	}{
		"a moment after the thieves": {after: 10 * time.Millisecond, othersSave: true},
		"a second after them":        {after: time.Second, othersSave: true},
		"in the same instant":        {othersSave: true, looksAlike: true},
		"while nothing is saved":     {after: 20 * time.Second, looksAlike: true},
		"on a new connection":        {after: 20 * time.Second, othersSave: true, isNew: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, hosts := newCrowdedRelay(t, thieves+idleHosts)
				honest, neighbour := hosts[thieves], hosts[thieves+1]
				for _, thief := range hosts[:thieves] {
					r.offer(thief, chain.MaxEntry)
				}
				time.Sleep(c.after)
				if c.othersSave {
					r.offer(neighbour, 100)
					r.save(neighbour)
				}
				if c.isNew {
					honest = r.connect(thieves)
				}
				if c.looksAlike {
					if r.offer(honest, chain.MaxEntry) {
						t.Fatal("it drives out a host that may be as honest")
					}
					r.offer(honest, 100)
					time.Sleep(50 * time.Millisecond)
					r.save(honest)
				}
				if !r.offer(honest, chain.MaxEntry) {
					t.Error("a host that has nothing open is turned away")
				}
			})
		})
	}
}

// Promise 14. The thieves have held their room for a long time, in which the relay has saved nothing.
func TestThievesAtAnIdleRelayLeaveAHostRoomForTheLargestBatch(t *testing.T) {
	const thieves, idleHosts = 100, 400
	synctest.Test(t, func(t *testing.T) {
		r, hosts := newCrowdedRelay(t, thieves+idleHosts)
		for _, thief := range hosts[:thieves] {
			r.offer(thief, chain.MaxEntry)
		}
		time.Sleep(20 * time.Second)
		hasRoom := r.offer(hosts[thieves], chain.MaxEntry)
		knownbug.Expect(t, "a relay without quick saves cannot tell a host from thieves", func(t testing.TB) {
			if !hasRoom {
				t.Error("a host that has nothing open is turned away")
			}
		})
	})
}

// R26. Some thieves keep the room, with batches a little smaller than the honest host's. Another has held
// nothing. It passes its even share, and then asks for so much that only the honest host holds more.
func TestAnIdleThiefCannotAimAtAHostWhileOthersKeepTheRoom(t *testing.T) {
	const thieves, idleHosts = 30, 400
	const smaller, overEvenShare = chain.MaxEntry * 9 / 10, 64 << 10
	synctest.Test(t, func(t *testing.T) {
		r, hosts := newCrowdedRelay(t, thieves+idleHosts)
		idleThief, honest, neighbour := hosts[0], hosts[thieves], hosts[thieves+1]
		keepTheRoom := func() {
			for _, thief := range hosts[1:thieves] {
				if len(thief.open) == 0 {
					r.offer(thief, smaller)
				}
			}
		}
		keepTheRoom()
		time.Sleep(20 * time.Second)
		r.offer(neighbour, 100)
		r.save(neighbour)
		if !r.offer(honest, chain.MaxEntry) {
			t.Fatal("a host that has nothing open is turned away")
		}
		time.Sleep(10 * time.Millisecond)
		r.offer(idleThief, overEvenShare)
		keepTheRoom()
		r.offer(idleThief, smaller)
		if !r.save(honest) {
			t.Error("its batch is driven out before it is saved")
		}
	})
}

// The servers are overloaded. If hosts took each other's room in turn, none might keep it until a save.
func TestHostsWithEqualBatchesKeepTheirRoomWhileSavesAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, hosts := newCrowdedRelay(t, 400)
		holders := 0
		for r.offer(hosts[holders], chain.MaxEntry) {
			holders++
		}
		time.Sleep(2 * quickSave)
		r.save(hosts[0])
		r.offer(hosts[0], chain.MaxEntry)
		for range 30 {
			for _, s := range hosts[holders:] {
				if r.offer(s, chain.MaxEntry) {
					t.Fatal("a host has taken the room of its equal")
				}
			}
			time.Sleep(time.Second)
		}
	})
}
