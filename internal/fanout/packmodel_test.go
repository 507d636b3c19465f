package fanout

import (
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A ModelBatch is a batch that reaches a relay.
type ModelBatch struct {
	Host int
	At   time.Duration
	Size int
}

// A ModelServer reads so many bytes a second from some time on, and signs for each round a while after reading it.
type ModelServer struct {
	From  time.Duration
	Rate  int
	Takes time.Duration

	busyUntil time.Time
	onItsWay  []modelRound
	pingAt    time.Time // when it will have read the ping; zero if there is none
}

type modelRound struct {
	answeredAt time.Time
	numbers    []uint64
}

// ModelCounts is what server 0 was sent.
type ModelCounts struct {
	Shares  int
	Alone   int // shares that came in no parcel
	Columns int
	Partial int // columns that left something out
	// MostOfOneRoot is the most columns that any parcel came in.
	MostOfOneRoot int

	ofRoot map[*packing]int
}

func (n *ModelCounts) add(m *message) {
	if m.part != share {
		return
	}
	n.Shares++
	isFirstOfColumn := m.carried&(1<<m.place-1) == 0
	switch {
	case m.parcel == nil:
		n.Alone++
	case isFirstOfColumn:
		n.Columns++
		n.ofRoot[m.parcel]++
		n.MostOfOneRoot = max(n.MostOfOneRoot, n.ofRoot[m.parcel])
		if m.carried.Len() < len(m.parcel.names) {
			n.Partial++
		}
	}
}

// PlayModel has a relay's dispatcher carry some batches to the servers, until all are saved.
func PlayModel(batches []ModelBatch, servers [disperse.Servers]ModelServer) ModelCounts {
	r := &rig{world: fixture.New(), d: newDispatcher(), now: time.Unix(1e9, 0)}
	began := r.now
	r.d.packs = true
	r.d.timesLinks = true
	r.d.packer.beat = beat{origin: began, spacing: testSpacing}
	for server := range servers {
		r.d.connected(server)
	}
	counts := ModelCounts{ofRoot: map[*packing]int{}}
	streams := map[int]*stream{}
	checkpoint := &Checkpoint{Marked: true}
	for len(batches) > 0 || r.d.stats.OpenOffers > 0 {
		for ; len(batches) > 0 && batches[0].At <= r.now.Sub(began); batches = batches[1:] {
			b := batches[0]
			if streams[b.Host] == nil {
				streams[b.Host] = r.d.open(nil)
			}
			batch := new(chain.Batch)
			batch.Size = uint32(b.Size)
			r.d.offer(streams[b.Host], 0, Offer{Checkpoint: checkpoint, Batch: batch}, began.Add(b.At))
		}
		for server := range servers {
			servers[server].step(r, server, began, &counts)
		}
		r.d.takeEffects()
		r.pass(testSpacing)
	}
	return counts
}

func (s *ModelServer) step(r *rig, server int, began time.Time, counts *ModelCounts) {
	for len(s.onItsWay) > 0 && !s.onItsWay[0].answeredAt.After(r.now) {
		wanted, _ := r.d.acknowledged(server, s.onItsWay[0].numbers)
		if wanted.hashes != nil {
			r.d.receiptsChecked(server, signAll(r.world, server, wanted.hashes), r.now)
		}
		s.onItsWay = s.onItsWay[1:]
	}
	if !s.pingAt.IsZero() && !s.pingAt.After(r.now) {
		s.pingAt = time.Time{}
		r.d.echoed(server, r.now)
	}

	open := &r.d.links[server].connection.open
	for isFull := true; isFull; {
		first := open.next
		next := r.d.nextRound(server, nil, r.now)
		isFull = next.isFull()
		s.busyUntil = latestOf(s.busyUntil, latestOf(r.now, began.Add(s.From)))
		if next.ping {
			s.pingAt = s.busyUntil
		}
		s.busyUntil = s.busyUntil.Add(time.Duration(next.size) * time.Second / time.Duration(s.Rate))
		sent := modelRound{answeredAt: s.busyUntil.Add(s.Takes)}
		for number := first; number < open.next; number++ {
			if _, isOpen := open.find(number); isOpen {
				sent.numbers = append(sent.numbers, number)
			}
		}
		if len(sent.numbers) > 0 {
			s.onItsWay = append(s.onItsWay, sent)
		}
		for i := 0; server == 0 && i < len(next.messages); i++ {
			counts.add(&next.messages[i])
		}
	}
}

func latestOf(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
