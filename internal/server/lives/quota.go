package lives

import (
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

const day = 24 * time.Hour

// A Quota holds each registrar to its lives a day (R49). Its zero value is ready, and a restart forgets it.
type Quota struct {
	mu          sync.Mutex
	byRegistrar map[trust.Key]*begun
}

// begun is the lives that one registrar has been allowed to begin within the last day.
type begun struct {
	times       map[trust.Digest]time.Time
	oldestFirst []trust.Digest
}

// Admit reports whether a registrar may begin the life of an enrollment. One that has been admitted is not counted again.
func (q *Quota) Admit(r *trust.Registrar, enrollment trust.Digest, now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byRegistrar == nil {
		q.byRegistrar = map[trust.Key]*begun{}
	}
	if q.byRegistrar[r.Key] == nil {
		q.byRegistrar[r.Key] = &begun{times: map[trust.Digest]time.Time{}}
	}
	b := q.byRegistrar[r.Key]

	// A time far ahead is from a clock that has been set right since, and must not hold its place until then.
	for len(b.oldestFirst) > 0 && now.Sub(b.times[b.oldestFirst[0]]).Abs() >= day {
		delete(b.times, b.oldestFirst[0])
		b.oldestFirst = b.oldestFirst[1:]
	}
	if _, isAdmitted := b.times[enrollment]; isAdmitted {
		return true
	}
	if len(b.oldestFirst) >= int(r.LivesADay) {
		return false
	}
	b.times[enrollment] = now
	b.oldestFirst = append(b.oldestFirst, enrollment)
	return true
}
