package catchup

import "github.com/shardwitness/shardwitness/internal/protocol/chain"

// An Event is something that a Tracker has to be told of.
type Event interface{ isEvent() }

// Paused says that the process has not run for a while, and so has missed writes.
type Paused struct{}

// FilesLost says that the server no longer holds something that it held.
type FilesLost struct{}

// ListRead gives all that a peer's latest list has left in doubt. The peer must have
// been asked for that list in the given round.
type ListRead struct {
	Round      uint64
	Peer       int
	Claims     map[chain.Stream]*Claim
	Overflowed bool // the list was not read to its end
}

// PeerFailed says that a peer has stopped answering, or answers nonsense.
type PeerFailed struct {
	Round uint64
	Peer  int
}

// TurnEnded hands a turn back.
type TurnEnded struct {
	Turn     *Turn
	Fetched  bool // something new was stored
	Failed   bool // an epoch of the page has failed
	OwnFault bool // this server could not read or store, so the page has to be done again
	HeldBack bool // the disk is nearly full, and this stream may not have more of it
	Over     bool // the exam has no more pages
}

// Tick says only that time has passed.
type Tick struct{}

func (Paused) isEvent()     {}
func (FilesLost) isEvent()  {}
func (ListRead) isEvent()   {}
func (PeerFailed) isEvent() {}
func (TurnEnded) isEvent()  {}
func (Tick) isEvent()       {}

// A Turn is the order to do the next page of an exam.
type Turn struct {
	Exam *Exam
	// Failures is how many turns in a row have failed before this one. The more there
	// were, the longer slow peers should be waited for.
	Failures int

	round    uint64
	hole     *hole
	setAside bool
}
