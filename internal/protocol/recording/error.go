package recording

// This file finds a clock that is wrong by less than Skew, and never steps (R38).
//
// A pause of the machine only raises the offset. So a save's floor holds for all that follows the save, and its ceiling for all
// that came before it. An error that such a bound proves is therefore the clock's, whatever pauses there were.

// ProvenLag returns how far at least the host's clock was behind when it cut the note's batch. It is zero if that is not over LeastError.
func (note *Uptime) ProvenLag() int64 {
	if note.Save == nil || note.Save.AtAnswer > note.AtCut {
		return 0
	}
	floor, _ := offsetBounds(note.Save)
	return overLeastError(micros(note.AtCut) + floor - Clamp(note.Cut))
}

// ProvenLead is the same for how far it was ahead at the checkpoint of the note's epoch. That checkpoint's own receipts count as a save after it.
func (note *Uptime) ProvenLead(c Checkpoint) (lead int64) {
	if c.Dated {
		lead = Lead(c.Time, c.Begun)
	}
	if note.Save != nil && note.Save.AtOffer >= note.AtCheckpoint {
		_, ceiling := offsetBounds(note.Save)
		lead = max(lead, Clamp(c.Time)-micros(note.AtCheckpoint)-ceiling)
	}
	return overLeastError(lead)
}

func overLeastError(by int64) int64 {
	if by <= LeastError {
		return 0
	}
	return by
}
