package agree

// A RollID names a relay's roll: the names of all batches that the relay offers, numbered in its own order.
// Zero names none.
type RollID uint32

// A Place is where a relay says that a batch stands in its roll. The zero Place is in no roll.
type Place struct {
	Roll   RollID
	Serial uint32
}
