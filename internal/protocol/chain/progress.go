package chain

// This file is R35: what a host sends shows how far it had been saved.
//
// A host has many batches on their way at once, and the network may deliver any of them
// first. So a hole is a loss only if what is missing had been saved. The host tells that
// in two ways: by what it seals into each header, and by what it does not send too early.
//
// Saves are counted in order (R11). So each position here stands for all those before it too.

// MaxUnsavedEpochs bounds the epochs that a host has on their way at once. Without it, a
// thief could go on for ever saying that nothing was saved yet, and no hole would become a gap.
const MaxUnsavedEpochs = 64

// SavedWhenSealed returns the last position that was saved, by the host's own count, when it
// sealed a batch of the given epoch. That is zero if not even the checkpoint was.
func SavedWhenSealed(epoch uint32, h *Header) Position {
	firstUnsaved := h.Index - uint32(h.Unsaved)
	if firstUnsaved == 0 {
		return Position{}
	}
	return Position{Epoch: epoch, Index: firstUnsaved - 1}
}

// SavedWhenSent returns the position that has to be saved before a host may send the checkpoint
// or the batch at a position. That is zero if there is none.
//
// A stop waits for all that is before it, since no later header may ever come to say that this was saved.
func SavedWhenSent(at Position, end End) Position {
	if end == Stop {
		return Position{Epoch: at.Epoch, Index: at.Index - 1}
	}
	if at.Epoch > MaxUnsavedEpochs {
		return Position{Epoch: at.Epoch - MaxUnsavedEpochs}
	}
	return Position{}
}

// Later returns whichever of p and q was written later.
func (p Position) Later(q Position) Position {
	if p.Compare(q) < 0 {
		return q
	}
	return p
}
