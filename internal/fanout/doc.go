// Package fanout offers checkpoints and batches to the ten servers, and collects
// seven checked receipts for each. It is the part that a relay and an emitter have in
// common: a relay is a Fanout behind a listener, and an emitter that goes direct has one
// of its own.
//
// A Fanout has no disk, and promises nothing that matters to a rebuild. Whatever it
// drops, the host still has, and the host checks what comes back (R29, R31).
//
// Each host has a Stream, on which it makes three kinds of request:
//
//	Offer     save this checkpoint or batch       ends with Saved or Failed
//	AskHeld   what do these servers hold?         ends with Held
//	Resend    give these shares to this server    ends with Resent
//
// All decisions are made by a dispatcher, which has no socket, clock, goroutine or lock:
//
//	request.go    what a request is, and when it ends
//	track.go      what one stream has waiting for one server
//	line.go       the order in which streams are served
//	round.go      what is written to a server next
//	pack.go       which of a relay's batches share a parcel
//	column.go     which items of a parcel go to a server together
//	horizon.go    how far a relay may run ahead of the servers
//	begun.go      how much servers that are short of time may have begun
//	skip.go       which batches a slow server misses
//	missed.go     which saved batches a relay keeps for a server
//	open.go       what a server has yet to answer
//	answers.go    what becomes of a server's answers
//	link.go       what a new or a lost connection changes
//	liveness.go   when a connection is pinged, or given up
//
// One goroutine composes the frames for all servers (compose.go, write.go). Each server has one that
// dials and writes (dial.go), and one that reads (read.go). They give the dispatcher one event at a time, and do everything slow
// between events: coding frames, checking signatures, and waiting. So no server can hold
// up another. A carrier whose link to a site is cut dials through another server (detour.go).
//
// Three servers may lie, stay silent or read nothing. So every queue has a bound that
// does not depend on any server, and each answer has to close something that was sent.
package fanout
