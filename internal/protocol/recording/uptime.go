package recording

import "cmp"

// An intruder can set the host's clock, but not its uptime. So the emitter seals its uptimes,
// with the servers' time for its latest save (R38). The true time at an uptime is that uptime
// plus an offset, which only a pause of the machine can change, and only upwards. Each save
// bounds the offset, since the servers signed after the offer and before the answer.
//
// Two saves whose bounds lie within Step of each other therefore prove that the machine ran
// from one to the other. The quick saves on both sides of an outage prove it for all of the outage.

// An Uptime is the note that ties the times that a host claims to a clock that nobody can set, and that clock to the
// servers' times. Uptimes are milliseconds since the emitter was opened.
type Uptime struct {
	Run          uint32 // the first epoch of the run to which the uptimes belong
	AtCheckpoint uint64 // when the host's clock showed the time of this epoch's checkpoint
	Cut          int64  // the host's time for this batch
	AtCut        uint64 // when its clock showed that
	Save         *Save  // the run's latest, or nil if it has had none

	// ShowsPause is not sealed. It makes the batch's header Troubled, so that an audit has a sign too.
	ShowsPause bool
}

// A Save says that seven servers signed for something at a time of theirs, between two uptimes.
type Save struct {
	Witnessed         int64
	AtOffer, AtAnswer uint64
}

// offsetBounds returns the least that the offset is after a save, and the most that it was before.
func offsetBounds(s *Save) (floor, ceiling int64) {
	return Clamp(s.Witnessed) - micros(s.AtAnswer), Clamp(s.Witnessed) - micros(s.AtOffer)
}

func micros(milliseconds uint64) int64 { return int64(milliseconds) * 1000 }

// ShowsPause reports whether the machine stood still for longer than Step between two saves of one run.
func ShowsPause(earlier, later *Save) bool {
	_, ceiling := offsetBounds(earlier)
	floor, _ := offsetBounds(later)
	return floor-ceiling > Step
}

// A Pause is a stretch of the servers' time, for at least Seconds of which the machine stood still.
type Pause struct {
	Since, Until int64
	Seconds      uint64
}

// UptimeDoubts are the reasons that uptimes give why a window is not proven. Each is a place, as in Doubts.
type UptimeDoubts struct {
	// Displaced is where the clock claims a time before the window, although that may have begun: see checkLastClaimBefore.
	Displaced uint64
	// Early is where the clock has passed the window's end, more than Step before that end.
	Early uint64
	// Unproven is where the window's end falls in a time for which no two saves show that
	// the machine ran. That is a doubt only if no other life was recording.
	Unproven uint64
}

// Uptimes follows the uptimes of one life. A life that has sealed none gives no doubt.
type Uptimes struct {
	window Window
	doubts UptimeDoubts
	run    *run // nil unless the last epoch has sealed its uptimes

	jumpedAt      uint64 // see TakeJump
	mayHavePaused bool

	lag, lagBefore              ClockLag // see Lags
	hasCheckpoint, hasDatedNote bool
}

// A run is what is known of one run of the emitter.
type run struct {
	number         uint32
	floor, ceiling int64 // of the offset
	provenThrough  int64 // the true time of the last save that has settled the offset

	// Until a save has settled the offset, only the host's clock dates the run.
	isDated bool
	setBack int64 // see Uptimes.SetBack
	// The last uptime at which the clock claimed a time before the window, that time, and its place, or zero.
	beforeUptime, beforePlace uint64
	beforeClaim               int64

	mostClaimedOffset int64 // of its clock from its uptime
	jump              jump

	passed       uint64 // the place at which its clock passed the window's end, or zero
	isBeyond     bool   // it has sealed an uptime with a time after that end
	beyondUptime int64  // the first such
}

// NewUptimes returns the uptimes of a life of which nothing has been seen yet.
func NewUptimes(window Window) *Uptimes { return &Uptimes{window: window} }

// AreSealed reports whether the last epoch has sealed its uptimes.
func (u *Uptimes) AreSealed() bool { return u.run != nil }

// Note takes a batch's note and its earliest time, before its other times. It returns the pause that the note
// proves, if that may reach into the window.
func (u *Uptimes) Note(note *Uptime, checkpointTime, minTime int64, place uint64, hasPassed bool) (_ Pause, isFinding bool) {
	isNewRun := u.run == nil || u.run.number != note.Run
	if isNewRun {
		u.EndRun()
		// Until a save says more, the host's own time stands in for one that has no ceiling.
		claimed := Clamp(checkpointTime)
		u.run = &run{number: note.Run, floor: claimed - micros(note.AtCheckpoint), ceiling: 2 * farthest, provenThrough: claimed}
		u.run.mostClaimedOffset = u.run.floor
	}
	wasBehind := u.run.isDated && u.lag.By > Step
	isInside := !hasPassed && u.window.Since <= Clamp(note.Cut) && !u.window.endsBefore(Clamp(note.Cut))
	u.run.noteJump(note, place, isInside)
	var pause Pause
	if note.Save != nil {
		pause = u.takeSave(note, place)
		u.judgeJump(note.Save, pause)
	}
	if u.run.isDated {
		u.lag, u.hasDatedNote = ClockLag{By: u.run.lagAt(note)}, true
	}
	if !hasPassed {
		if isNewRun {
			u.checkStart(checkpointTime, note.AtCheckpoint, place) // for the epochs before it, which were not read
		}
		if wasBehind {
			u.checkStart(minTime, note.AtCut, place) // it may have been put right while the batch was open
		}
		u.checkStart(note.Cut, note.AtCut, place)
	}
	u.checkEnd(note, place)
	return pause, pause.Seconds > 0 && pause.Since <= u.window.Until && u.window.Since <= pause.Until
}

// takeSave moves the offset's bounds, unless the save was too slow to say whether the offset has changed.
func (u *Uptimes) takeSave(note *Uptime, place uint64) (pause Pause) {
	r, save := u.run, note.Save
	witnessed := Clamp(save.Witnessed)
	floor, ceiling := offsetBounds(save)
	switch {
	case floor-r.floor > Step:
		if r.provenThrough < u.window.Until && u.window.endsBefore(witnessed) {
			u.doubts.Unproven = cmp.Or(u.doubts.Unproven, r.passed, place)
		}
		if floor-r.ceiling > Step {
			pause = Pause{Since: r.provenThrough, Until: witnessed, Seconds: uint64((floor - r.ceiling) / second)}
		}
	case ceiling-r.floor > Step:
		return Pause{}
	case ceiling >= r.floor:
		floor = max(floor, r.floor) // the old one still holds, as no clock has drifted or been put back
	}
	claimedOffset := r.floor
	r.floor, r.ceiling, r.provenThrough = floor, ceiling, witnessed
	if !r.isDated {
		u.dateRun(claimedOffset, r.lagAt(note))
	}
	return pause
}

// dateRun follows the run's first save, which dates all that the run has sealed before it. The
// clock may have been put right by then, so that no later note shows how wrong it was.
// If no save has dated an earlier run, the lag that the clock still has counts as steady, as far as receipts allow.
func (u *Uptimes) dateRun(claimedOffset, lag int64) {
	r := u.run
	r.isDated = true
	lagBefore := u.lagBefore.Or(lag)
	if !u.hasDatedNote {
		lagBefore = min(lagBefore, lag) // the last run's receipts may have come only after the stop
	}
	r.setBack = beyond(lagBefore, r.floor-claimedOffset)
	if beganByTheEnd := r.floor <= u.window.Until; beganByTheEnd {
		u.checkLastClaimBefore()
	}
}

// SetBack returns by how much the last run's start is dated too early, once a save has shown that. A
// clock that was as far behind before the stop does not change that stop's length, so this much is left out.
func (u *Uptimes) SetBack() (by int64, isDated bool) {
	if u.run == nil {
		return 0, false
	}
	return u.run.setBack, u.run.isDated
}

func (u *Uptimes) checkStart(claimed int64, uptime, place uint64) {
	if Clamp(claimed) < u.window.Since {
		u.run.beforeUptime, u.run.beforeClaim, u.run.beforePlace = uptime, Clamp(claimed), place
		u.checkLastClaimBefore()
	}
}

// checkLastClaimBefore lets a clock that is nearly right move the window's start by Step. One that is further
// behind gets no such allowance, or it could be put right in that time, and hide all that it had dated until then.
// It also dates the entries that follow its claim, and the next note comes within Step of those.
func (u *Uptimes) checkLastClaimBefore() {
	r := u.run
	earliest := micros(r.beforeUptime) + r.floor
	inDoubtAfter := u.window.Since + Step
	if r.isDated && earliest-r.beforeClaim > Step {
		inDoubtAfter = u.window.Since - Step
	}
	if u.doubts.Displaced == 0 && earliest > inDoubtAfter {
		u.doubts.Displaced = r.beforePlace
	}
}

func (u *Uptimes) checkEnd(note *Uptime, place uint64) {
	r := u.run
	if !r.isBeyond && u.window.endsBefore(Clamp(note.Cut)) {
		r.isBeyond, r.beyondUptime = true, micros(note.AtCut)
	}
	if u.doubts.Early == 0 && r.isBeyond && r.beyondUptime+r.ceiling < u.window.Until-Step {
		u.doubts.Early = cmp.Or(r.passed, place)
	}
}

// Pass takes the place at which the clock passes the window's end, while the emitter runs on.
func (u *Uptimes) Pass(place uint64) {
	if u.run != nil {
		u.run.passed = place
	}
}

// TakeBack forgets that the clock has passed the window's end, as the fold has (R23).
func (u *Uptimes) TakeBack() {
	u.doubts = UptimeDoubts{}
	if u.run != nil {
		u.run.passed, u.run.isBeyond = 0, false
	}
}

// Awaits reports whether a later note could still show whether the machine ran at the window's end, or that
// an input was held back then. Such a trouble is first noted after Step, and that note may wait as long again.
func (u *Uptimes) Awaits() bool {
	return u.run != nil && u.run.passed != 0 && u.run.provenThrough < u.window.Until+Step+NoteReach
}

// EndRun is called when no more of the last run is to come.
func (u *Uptimes) EndRun() {
	r := u.run
	u.run = nil
	if r == nil || r.passed == 0 {
		return
	}
	if u.doubts.Unproven == 0 && r.provenThrough < u.window.Until-Step {
		u.doubts.Unproven = r.passed
	}
}

// Doubts returns what stands when no more of the life is to come.
func (u *Uptimes) Doubts() UptimeDoubts {
	u.EndRun()
	return u.doubts
}
