package operate

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A standing says what is known of whether a server holds all that was saved.
//
// The invariant is that the operator is told of safety only on confirmed servers, and of a risk only
// on those that are known to lack something. All else is said to be unconfirmed.
type standing string

const (
	confirmed   standing = "confirmed"
	lacking     standing = "lacking"
	unconfirmed standing = "unconfirmed"
)

// A margin counts the servers that can still fail. It is negative when too many
// have failed already.
//
// Writes and saved entries count liars differently. For writes, a liar that falls silent is one more
// failure. For what is saved, up to three of the servers that call themselves
// ready may hold nothing, and nobody can tell which, so they are taken off first.
type margin struct {
	Writes      int `json:"writes"`        // with entries still being saved
	Saved       int `json:"saved"`         // with every saved entry still on four honest, confirmed servers, if three lie
	SavedAtBest int `json:"saved_at_best"` // the same, if all unconfirmed servers hold everything
}

// fullMargin is that of a healthy cluster.
var fullMargin = margin{
	Writes:      disperse.Servers - disperse.Quorum,
	Saved:       marginOfSaved(disperse.Servers),
	SavedAtBest: marginOfSaved(disperse.Servers),
}

func marginOfSaved(holders int) int { return holders - disperse.Liars - disperse.Needed }

func (m margin) describeWrites() string {
	switch {
	case m.Writes > 0:
		return fmt.Sprintf("Writes go on if %d more of the servers fail or lie, and stop if %d do.", m.Writes, m.Writes+1)
	case m.Writes == 0:
		return "Writes stop if one more server fails or lies."
	}
	return fmt.Sprintf("WRITES HAVE STOPPED: %d more of the servers must return, reach their peers, or get room.", -m.Writes)
}

func (m margin) describeSaved() string {
	switch {
	case m.SavedAtBest < 0:
		return fmt.Sprintf("SAVED ENTRIES ARE AT RISK: %d servers lack some, so they could be lost if three others lie. Wipe no disk.",
			fullMargin.SavedAtBest-m.SavedAtBest)
	case m.Saved < 0:
		return fmt.Sprintf("The margin of saved entries cannot be confirmed: wipe no disk. %d more of the servers must be confirmed.%s", -m.Saved, m.describeBest())
	case m.Saved == 0:
		return "If three servers lie, saved entries could be lost with one more server." + m.describeBest()
	}
	return fmt.Sprintf("If three servers lie, saved entries survive the loss of %d more, and could be lost with %d.%s", m.Saved, m.Saved+1, m.describeBest())
}

func (m margin) describeBest() string {
	if m.SavedAtBest == m.Saved {
		return ""
	}
	return fmt.Sprintf(" At best, if the unconfirmed servers hold everything, the margin is %d.", m.SavedAtBest)
}
