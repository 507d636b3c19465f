package batching

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
)

// An intruder who stops the syslog daemon, or takes a line out of the configuration, leaves an
// emitter that runs on and has nothing to seal. So an input that should be getting entries, and
// cannot be, is reported as unreadable for as long as that lasts, with the cause (R38).

// presence is what shows whether entries can still come through an input. Times are the emitter's uptime.
type presence struct {
	isListed     bool
	isMissing    bool // an earlier run had it, and this one has not
	needsSender  bool
	senders      int
	senderLeftAt time.Duration

	longestSilence time.Duration // zero if any is expected
	heardAt        time.Duration // the last look that found a new entry
	hasNewEntry    bool
	excused        time.Duration // the part of this silence in which the emitter was down
	memory         silenceMemory

	reportedThrough time.Duration
	isWatched       bool
}

// silence returns for how long the emitter has listened in vain.
func (p *presence) silence(now time.Duration) time.Duration { return now - p.heardAt - p.excused }

func (p *presence) isSilenceReported(now time.Duration) bool {
	return p.silence(now) > p.longestSilence && p.reportedThrough > p.heardAt
}

// absence says why nothing can come through the input now, and since when.
func (p *presence) absence(now time.Duration) (cause chain.Cause, since time.Duration) {
	switch {
	case p.isMissing:
		return chain.NotConfigured, 0
	case p.needsSender && p.senders == 0 && now-p.senderLeftAt >= heldBackAfter:
		return chain.NoSender, p.senderLeftAt
	case p.longestSilence > 0 && p.silence(now) > p.longestSilence:
		return chain.Silent, p.heardAt
	}
	return chain.NoCause, now
}

// look returns the cause of an absence, and how many of its seconds have yet to be reported.
func (p *presence) look(now time.Duration) (cause chain.Cause, seconds uint64) {
	if p.hasNewEntry {
		p.hasNewEntry = false
		p.heardAt = now
		p.excused = 0
	}
	cause, since := p.absence(now)
	if cause == chain.NoCause {
		return cause, 0
	}
	from := max(since, p.reportedThrough)
	unreported := (now - from).Truncate(time.Second)
	p.reportedThrough = from + unreported
	return cause, uint64(unreported / time.Second)
}

// undecided returns how long a silence has lasted that is not too long yet, and may become so.
func (p *presence) undecided(now time.Duration) time.Duration {
	if p.longestSilence == 0 || p.hasNewEntry || p.isSilenceReported(now) {
		return 0
	}
	return now - p.heardAt
}

// change applies f to in's presence under the host's lock, and has that looked at from then on.
func (in *Input) change(f func(p *presence, now time.Duration)) {
	h := in.host
	h.mu.Lock()
	defer h.mu.Unlock()
	p := &in.whole.presence
	f(p, h.e.uptime())
	if !p.isWatched {
		p.isWatched = true
		in.whole.lookAtPresence()
	}
}

// lookAtPresence reports an absence, now and at each later look. The caller holds h.mu.
func (in *Input) lookAtPresence() {
	h := in.host
	if h.writable() != nil || in.isRemoved {
		return
	}
	time.AfterFunc(waitLooksEvery, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		in.lookAtPresence()
	})
	now := h.e.uptime()
	cause, seconds := in.presence.look(now)
	if in.presence.hasSilenceToSpool(now) {
		in.spoolSilence(now)
	}
	if cause == chain.NoCause {
		return
	}
	if now >= in.unreadableUntil {
		h.e.log.Warn("nothing comes through an input, and the stream will say so", "absent", in.name, "why", cause.WhyUnreadable())
	}
	in.troubles[chain.SourceUnreadable].cause = cause
	in.report(chain.SourceUnreadable, seconds)
}

// List has in named in the list of inputs that each epoch seals.
func (in *Input) List() {
	in.host.mu.Lock()
	defer in.host.mu.Unlock()
	in.presence.isListed = true
	in.host.listedEpoch = 0
}

// Missing says that an earlier run had this input, and this one has not.
func (in *Input) Missing() {
	in.change(func(p *presence, _ time.Duration) {
		p.isMissing = true
		in.host.countCompeting()
	})
}

// Expect gives the longest silence that is no trouble. Zero expects any.
func (in *Input) Expect(longestSilence time.Duration) {
	in.change(func(p *presence, now time.Duration) {
		p.longestSilence = max(longestSilence, 0)
		p.heardAt = now
	})
}

// NeedSender says that in should always have a sender from now on.
func (in *Input) NeedSender() {
	in.change(func(p *presence, now time.Duration) {
		if !p.needsSender {
			p.needsSender = true
			p.senderLeftAt = now
		}
	})
}

// SenderCame counts a sender until the result is called.
func (in *Input) SenderCame() (left func()) {
	in.change(func(p *presence, _ time.Duration) { p.senders++ })
	return sync.OnceFunc(func() {
		in.change(func(p *presence, now time.Duration) {
			p.senders--
			p.senderLeftAt = now
		})
	})
}

// Part returns a new input whose entries also end a silence of in.
func (in *Input) Part(name string) *Input { return in.host.addInput(name, in.whole) }

// Remove has the host forget an input that is of no more use, once its notes are on their way.
func (in *Input) Remove() {
	h := in.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if in != in.whole && !in.isRemoved {
		in.whole.pace.parts--
	}
	in.isRemoved = true
	h.inputs = slices.DeleteFunc(h.inputs, func(other *Input) bool { return other == in })
	h.countCompeting()
	for trouble := chain.SourceCut; trouble <= chain.SourceSlowed; trouble++ {
		in.queueNote(trouble)
	}
	if h.writable() == nil {
		h.cutForSourceNotes()
	}
}

// loadInputs returns the list of inputs if the open epoch has yet to seal it, and the disk has room for it.
// The caller holds h.mu, and is about to cut the batch.
func (h *Host) loadInputs() *chain.Inputs {
	epoch := h.epoch.checkpoint.Epoch
	if h.listedEpoch == epoch {
		return nil
	}
	inputs := h.listInputs(h.e.uptime())
	if inputs != nil && !h.promiseRoom(int64(inputs.Size()), chain.More) {
		return nil
	}
	h.listedEpoch = epoch
	return inputs
}

// listInputs returns nil if no input is listed. The caller holds h.mu.
func (h *Host) listInputs(now time.Duration) *chain.Inputs {
	var inputs chain.Inputs
	for _, in := range h.inputs {
		undecided := min(math.Ceil(in.presence.undecided(now).Seconds()), math.MaxUint32)
		inputs.Undecided = max(inputs.Undecided, uint32(undecided))
		switch {
		case !in.presence.isListed:
		case len(inputs.List) == chain.MaxListedInputs:
			inputs.Unlisted++
		default:
			inputs.List = append(inputs.List, chain.ListedInput{Name: in.name, IsRead: now >= in.unreadableUntil})
		}
	}
	if inputs.List == nil && inputs.Undecided == 0 {
		return nil
	}
	return &inputs
}
