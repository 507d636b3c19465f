package recording

// A Join says how a checkpoint follows what was accepted before it.
type Join int

// The ways in which a checkpoint can follow.
const (
	AfterBreak  Join = iota // a crash, a hole, or epochs that were not read
	AfterTurn               // the emitter ran on
	AfterStop               // the emitter stopped cleanly, and was started again
	AtLifeStart             // nothing comes before it
)

// A Checkpoint is what a Watch needs to know of one.
type Checkpoint struct {
	Join  Join
	Time  int64 // the host's claim
	Begun int64 // when the servers saw it, if Dated
	Dated bool
	// IsHostsFirst means that it begins the host's first life, so that no stop can lie before it.
	IsHostsFirst bool
}

// Doubts are a life's reasons why a window is not proven. Each is a place, which
// is the sequence number that comes next there, or zero if there is no such doubt.
type Doubts struct {
	// Broken is a break in the chain that only the host's word puts before the window.
	Broken uint64
	// Displaced is the first entry that claims a time before the window, and may
	// truly be in it.
	Displaced uint64
	// Early is where the clock passed the window's end before that end had come.
	Early uint64
	// Unconfirmed is where the clock jumped over the window's end, and no later
	// receipts show whether it was right.
	Unconfirmed uint64
	// Absent is where the window's end falls while this life was not recording.
	// That is a doubt only if no other life was.
	Absent uint64
	// Unwitnessed is where only the host's word says that a run of the emitter had begun by the
	// window's end, or had lasted until then. Like Absent, it is a doubt only if no other life was recording.
	Unwitnessed uint64
	// Delayed is the first note which says that an input was not being read promptly
	// at the window's end.
	Delayed uint64
}

// A Watch follows the clock of one life, up to the end of a window. Its caller
// tells it of what is accepted, in order. Once the window has been passed, it calls
// only the methods whose names start with Confirm, Witnessed and Delay.
type Watch struct {
	window   Window
	firstSeq uint64 // entries below it are not asked for
	doubts   Doubts

	// The leads of the first checkpoint that had one, and of the last.
	usualLead    int64
	hasUsualLead bool
	lead         int64

	steady       steadyLag
	sealsUptimes bool // see SealsUptimes

	// The open epoch, if the emitter has been running since its checkpoint.
	running    bool
	opened     int64
	hasEntries bool

	clock     int64 // the last time that was claimed
	notBefore int64 // the true time is at least this
	edge      *edge

	start *Checkpoint // the first of the emitter's last run, until receipts date it

	// The emitter was running after the time of the latest receipts that it has carried.
	// Until any have been read, the time of the first checkpoint stands in for that.
	carried    int64
	hasCarried bool
	// unheard is where the clock passed the window's end long after that time, until the same run carries later ones.
	unheard     uint64
	runHasEnded bool // since then
}

// An edge is a passing of the window's end that no later checkpoint has confirmed.
type edge struct {
	place    uint64
	claimed  int64
	earliest int64 // the true time at which it can have been, at the earliest
	overran  bool  // the clock seemed to jump
	// suspect says that a later checkpoint was ahead, by too little to put the edge
	// before the window's end. An outage could have hidden the rest of its lead.
	suspect bool
}

// NewWatch returns the watch of a life whose entries are asked for from firstSeq on.
func NewWatch(window Window, firstSeq uint64) *Watch {
	return &Watch{window: window, firstSeq: firstSeq, notBefore: -farthest}
}

func (w *Watch) isAhead(lead int64) bool {
	if !w.hasUsualLead {
		return lead > Skew
	}
	return lead > tolerance(w.usualLead)
}

func (w *Watch) isBehind(lag int64) bool {
	if !w.hasUsualLead {
		return lag > Skew
	}
	return lag > tolerance(-w.usualLead)
}

// SealsUptimes says that the life has sealed an uptime. Those show exactly which windows a steady error has
// moved, so nothing needs to be forgiven: Uptimes follows a lag, and any lead of over Step counts here.
func (w *Watch) SealsUptimes() {
	w.sealsUptimes = true
	w.steady.forgiven = 0
}

// movesTheEnd reports whether a lead is large enough to put the window's end in doubt.
func (w *Watch) movesTheEnd(lead int64) bool {
	return w.isAhead(lead) || w.sealsUptimes && lead > Step
}

// IsRunning reports whether the emitter has run on since the last checkpoint that was opened.
func (w *Watch) IsRunning() bool { return w.running }

// Break takes a crash or damage that the host's times put before the window.
func (w *Watch) Break(place uint64) {
	if w.window.HasSince {
		w.doubts.Broken = place
	}
}

// NeedsWitness reports whether a break still stands, or a start is not dated yet. Checking
// a checkpoint's seven receipts is costly, and Witnessed needs them only then.
func (w *Watch) NeedsWitness() bool {
	return w.doubts.Broken != 0 || w.start != nil
}

// Witnessed takes the checked, witnessed time of the last checkpoint.
func (w *Watch) Witnessed(time int64) {
	if Anchors(time, w.window.Since) {
		w.doubts.Broken = 0
	}
	if w.start == nil {
		return
	}
	mayBeAfterTheEnd := w.window.endsBefore(Clamp(time)) && BeganLate(w.start.Join, w.start.Time, time)
	if !mayBeAfterTheEnd {
		w.doubts.Unwitnessed = 0
	}
	w.start = nil
}

// Begin takes a checkpoint, before its time is given to Time.
func (w *Watch) Begin(c Checkpoint, place uint64) {
	stoppedBeforeTheEnd := c.Join == AfterStop && w.clock < w.window.Until
	wasNotRecording := stoppedBeforeTheEnd || c.Join == AtLifeStart
	if wasNotRecording && w.window.endsBefore(Clamp(c.Time)) {
		w.doubts.Absent = place
	}
	isRestart := c.Join == AfterStop || c.Join == AtLifeStart && !c.IsHostsFirst
	if isRestart && w.window.HasUntil && Clamp(c.Time) <= w.window.Until {
		w.start = &c
		w.doubts.Unwitnessed = place // until receipts show otherwise
	}
	if !w.hasCarried {
		w.carried = Clamp(c.Time)
		w.hasCarried = true
	}
	if c.Dated && !w.hasUsualLead {
		w.usualLead = Lead(c.Time, c.Begun)
		w.hasUsualLead = true
	}
	if c.Join != AfterTurn {
		w.running = false
		w.lead = 0
	}
}

// Open takes a checkpoint again after its time, unless that passed the window.
func (w *Watch) Open(c Checkpoint) {
	w.running = true
	w.opened = Clamp(c.Time)
	w.hasEntries = false
	if c.Dated {
		w.lead = Lead(c.Time, c.Begun)
	}
}

// Receipts takes the time at which the servers signed some receipts, and the latest
// time of the batch that carries them, before that batch's own times.
func (w *Watch) Receipts(seen, claimed int64) {
	w.carried = Clamp(seen)
	w.hasCarried = true
	switch lag := Lag(claimed, seen); {
	case w.isBehind(lag):
		w.notBefore = max(w.notBefore, Clamp(seen))
	case lag > Step && !w.sealsUptimes:
		w.steady.forgiven = max(w.steady.forgiven, lag)
	}
	// The clock is now ahead by at most this much. A lead that has gone away was not the usual one.
	mostLead := max(0, Lead(claimed, seen))
	w.usualLead = min(w.usualLead, mostLead)
}

// Time takes a time that the host sealed.
func (w *Watch) Time(claimed int64, isEntry bool, place uint64) {
	claimed = Clamp(claimed)
	w.clock = claimed
	w.hasEntries = w.hasEntries || isEntry
	if isEntry && place >= w.firstSeq {
		w.steady.entry(w.window, claimed, place)
	}
	switch {
	case w.window.endsBefore(claimed):
		w.pass(claimed, place)
	case claimed < w.notBefore-Jitter:
		isFirst := w.doubts.Displaced == 0 && place >= w.firstSeq
		if isFirst && mayBeDisplaced(w.window, claimed, w.notBefore) {
			w.doubts.Displaced = place
		}
	default:
		w.notBefore = max(w.notBefore, claimed)
		if w.notBefore < w.window.Since {
			// The clock has caught up, and the window is still to come.
			w.doubts.Displaced = 0
		}
	}
}

// pass judges the first time that comes after the window's end, as far as it can be
// judged without a later checkpoint.
func (w *Watch) pass(claimed int64, place uint64) {
	outlastsItsEpoch := w.running && w.hasEntries && overruns(w.opened, w.window.Until)
	wasAhead := w.movesTheEnd(w.lead) && passedTooSoon(w.window, claimed, w.lead)
	if outlastsItsEpoch || wasAhead || w.window.endsInTheFuture() {
		w.doubts.Early = place
		return
	}
	w.edge = &edge{place: place, claimed: claimed, earliest: -farthest}
	if w.running {
		w.edge.earliest = w.opened - max(0, w.lead) - Step
		w.edge.overran = overruns(w.opened, claimed)
		if w.hasCarried && w.mayHaveEndedEarly(w.carried) {
			w.unheard = place
		}
	}
}

// mayHaveEndedEarly reports whether a run, whose last receipts are of the time seen, may
// truly have ended well before the window did. A host that reaches the servers carries some in each epoch.
//
// An intruder can put the clock ahead, stop the emitter, and start it again once the time that the
// stop claims has come. The next run's clock is then right, so only receipts in the same run tell.
// An honest stop in an outage looks the same.
func (w *Watch) mayHaveEndedEarly(seen int64) bool {
	return w.isAhead(Lead(w.window.Until-LongestEpoch, seen))
}

// AwaitsConfirmation reports whether a later checkpoint could still show that the
// clock passed the window's end too soon.
func (w *Watch) AwaitsConfirmation() bool {
	return w.edge != nil
}

// AwaitsReceipts reports whether later receipts could still show that the emitter was running at the window's end.
func (w *Watch) AwaitsReceipts() bool {
	return w.unheard != 0 && !w.runHasEnded
}

// ConfirmByCheckpoint takes any checkpoint, after its time.
//
// One without receipts ends the wait, unless the clock seemed to jump. Then the
// wait lasts through a backlog, whose receipts come only once the outage is over.
func (w *Watch) ConfirmByCheckpoint(c Checkpoint) {
	w.steady.checkpoint(w.window, c)
	if w.unheard != 0 && c.Join != AfterTurn {
		w.runHasEnded = true
	}
	if w.edge == nil || w.edge.suspect {
		return
	}
	if !c.Dated {
		if !w.edge.overran {
			w.edge = nil
		}
		return
	}
	lead := Lead(c.Time, c.Begun)
	switch {
	case !w.movesTheEnd(lead) || steppedAfterwards(w.edge.claimed, lead, w.edge.earliest):
		w.edge = nil
	case passedTooSoon(w.window, w.edge.claimed, lead):
		w.endEarly()
	default:
		w.edge.suspect = true
	}
}

// ConfirmByReceipts is Receipts beyond the window. The batch was sealed after its
// receipts, so the clock was ahead by no more than the difference of their times.
func (w *Watch) ConfirmByReceipts(seen, claimed int64) {
	if !w.runHasEnded && !w.mayHaveEndedEarly(seen) {
		w.unheard = 0
	}
	if w.edge == nil || !w.edge.suspect {
		return
	}
	if passedTooSoon(w.window, w.edge.claimed, Lead(claimed, seen)) {
		w.endEarly()
	}
	w.edge = nil
}

// ConfirmByTime is Time beyond the window. An intruder may put the clock forward and
// back again between two checkpoints. Then only the step back shows that it was ahead,
// and not by how much at most, so the edge cannot be cleared.
func (w *Watch) ConfirmByTime(claimed int64) {
	claimed = Clamp(claimed)
	lead := w.clock - claimed
	w.clock = claimed
	if w.edge != nil && lead > Step && !steppedAfterwards(w.edge.claimed, lead, w.edge.earliest) {
		w.endEarly()
	}
}

func (w *Watch) endEarly() {
	w.doubts.Early = w.edge.place
	w.unheard = 0
	w.edge = nil
}

// Delay takes a note that an input was unreadable or slowed, inside the window or
// not. claimed is the latest time of its batch, and seconds how long before that the
// trouble began, if the note says.
func (w *Watch) Delay(claimed int64, seconds uint64, place uint64) {
	if w.doubts.Delayed == 0 && w.window.EndsInDelay(claimed, seconds) {
		w.doubts.Delayed = place
	}
}

// StopForGood takes a clean stop that nothing follows.
func (w *Watch) StopForGood(place uint64) {
	if w.window.HasUntil && w.clock < w.window.Until {
		w.doubts.Absent = place
	}
}

// Doubts returns what stands when no more of the life is to come.
func (w *Watch) Doubts() Doubts {
	doubts := w.doubts
	if doubts.Displaced == 0 {
		doubts.Displaced = w.steady.displaced
	}
	if w.edge != nil && (w.edge.overran || w.edge.suspect) {
		doubts.Unconfirmed = w.edge.place
	}
	if doubts.Unconfirmed == 0 && doubts.Unwitnessed == 0 {
		doubts.Unwitnessed = w.unheard
	}
	return doubts
}
