package batching

import (
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// An edition is a host's enrollment with one end. A renewal gives the same life another (R2).
type edition struct {
	enrollment  *trust.Enrollment
	credentials func() *wire.Credentials // what the host presents to a server
}

// enrollment returns the newest edition that h has read.
func (h *Host) enrollment() *trust.Enrollment { return h.edition.Load().enrollment }

func (h *Host) useEdition(enrollment *trust.Enrollment) {
	// Of thousands of hosts in one emitter, only one usually speaks for all.
	credentials := sync.OnceValue(func() *wire.Credentials { return wire.AsEmitter(h.identity.Link(), enrollment) })
	h.edition.Store(&edition{enrollment: enrollment, credentials: credentials})
}

// watchForRenewals runs for as long as some host's enrollment has an end.
func (e *Emitter) watchForRenewals() {
	hasNoEnd := func(h *Host) bool { return h.enrollment().NotAfter.IsZero() }
	ending := slices.DeleteFunc(slices.Clone(e.hosts), hasNoEnd)
	for len(ending) > 0 {
		select {
		case <-e.running.Done():
			return
		case <-time.After(renewalEvery):
		}
		for _, h := range ending {
			h.rereadEnrollment()
		}
		ending = slices.DeleteFunc(ending, hasNoEnd)
	}
}

// rereadEnrollment takes a later edition, if one has been installed.
func (h *Host) rereadEnrollment() {
	installed, err := identity.LoadEnrollment(h.e.config.Machine.Disk(), h.identity.Dir)
	if err != nil || !installed.Renews(h.enrollment()) || installed.Verify(h.e.cluster()) != nil {
		return // the edition in use stands
	}
	h.useEdition(installed)

	// Servers go by the end that they were shown with the open epoch's checkpoint.
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isSealing() {
		h.dropPrepared()
		now := h.e.config.Now()
		h.epoch.ends = time.Time{} // if the turn is put off, the next entry brings it about, whatever the clock then says
		h.turn(now)
	}
	h.e.log.Info("using a renewed enrollment", "host", h.Name(), "until", installed.NotAfter)
}
