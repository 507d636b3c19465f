package batching

import "slices"

// A LeftBehind says what has stayed in an earlier spool or life, and has no note yet (R25).
type LeftBehind struct {
	Positions bool // of files and journals
	Requests  bool // what would show that one is a repetition
}

// leftBehindByCode is indexed by the one byte of movedSource's position.
var leftBehindByCode = []LeftBehind{{}, {Positions: true, Requests: true}, {Positions: true}, {Requests: true}}

// LeftBehind returns the notes that h owes.
func (h *Host) LeftBehind() LeftBehind {
	position := h.Position(movedSource)
	if len(position) == 0 {
		return LeftBehind{}
	}
	if code := int(position[0]); code < len(leftBehindByCode) {
		return leftBehindByCode[code]
	}
	return LeftBehind{Positions: true, Requests: true}
}

// SetLeftBehind is for a caller that has sealed some of those notes.
func (h *Host) SetLeftBehind(owed LeftBehind) error {
	if owed == (LeftBehind{}) {
		return h.SetPosition(movedSource, nil)
	}
	return h.SetPosition(movedSource, []byte{byte(slices.Index(leftBehindByCode, owed))})
}
