package recording

// A clock that is put right after it was behind does not run backwards, and receipts forgive it two minutes.
// So only uptimes show that the times on one side of such a step are false (R38).
//
// The clock also jumps ahead of the uptime when the machine comes back from a pause, and no time is false then.
// The next save tells which it was, if it is quick, and an earlier one has dated the run.

// A jump is a step of the clock that no save has judged yet.
type jump struct {
	place  uint64 // or zero
	uptime uint64 // of the note that showed it
	floor  int64  // of the offset before it, as far as saves have shown that
}

// noteJump takes a note before its save. It ignores a clock that only comes back to where it was.
func (r *run) noteJump(note *Uptime, place uint64, isInside bool) {
	offset := Clamp(note.Cut) - micros(note.AtCut)
	if offset-r.mostClaimedOffset > Step && isInside && r.jump.place == 0 {
		r.jump = jump{place: place, uptime: note.AtCut, floor: -2 * farthest}
		if r.isDated {
			r.jump.floor = r.floor
		}
	}
	r.mostClaimedOffset = max(r.mostClaimedOffset, offset)
}

// judgeJump takes each save, with the pause that it proves.
func (u *Uptimes) judgeJump(save *Save, pause Pause) {
	r := u.run
	switch {
	case pause.Seconds > 0:
		r.jump = jump{}
	case r.jump.place != 0 && save.AtOffer >= r.jump.uptime:
		_, ceiling := offsetBounds(save)
		u.jumpedAt, u.mayHavePaused = r.jump.place, ceiling-r.jump.floor > Step
		r.jump = jump{}
	}
}

// TakeJump returns the place at which the last note has shown the clock to jump ahead, or zero,
// and whether the saves leave room for a pause that would explain it.
func (u *Uptimes) TakeJump() (place uint64, mayHavePaused bool) {
	place, u.jumpedAt = u.jumpedAt, 0
	return place, u.mayHavePaused
}
