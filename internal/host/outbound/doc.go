// Package outbound decides what an emitter sends by which route, and what it makes of the
// answers. It is one state machine, the Outbox. It has no socket, disk, clock, goroutine or
// lock: package sender has those, and gives it one event at a time.
//
// A route is a relay, or the direct way to the ten servers. All routes take the same three
// requests: save this item, ask the servers what they hold, and resend these shares to one
// server. The Outbox has a main route and a spare, and tries the direct route as a standby.
//
//	event                      file        what comes of it
//
//	Spooled, KeyErased         hosts.go    an item is released
//	NextRequests               offers.go   it goes by the main route, within a window
//	                           hedge.go    and by the spare, if the main route is late (R32)
//	Saved, Failed, Cut         answers.go  receipts are counted, and items are settled in order
//	Denied, OverAllowance      answers.go  four servers stop a host, or slow it
//	Held, Resent               margin.go   a saved item is kept until all ten have it (R31)
//	RelaysListed, Ended        choice.go   routes are opened, swapped and given up
//	                           stall.go    a host that has stalled tries other relays,
//	FallBack                   call.go     calls the servers to see whether those are at fault (R45),
//	                           direct.go   goes direct, and returns
//
// An event returns what its own caller needs. Review follows each event, and also runs at the
// time that it last asked for. It does what has come due, and returns the effects on others.
//
// Any route may lie, stay silent or read nothing (R29). So the Outbox is given only what has
// been verified, every queue has a bound, and no route can put off a deadline.
package outbound
