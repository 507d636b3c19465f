// Package outbound decides what an emitter offers to which server, and what it makes
// of the answers. It is one state machine, the Outbox. It has no socket, disk, clock,
// goroutine or lock: package sender has those, and gives it one event at a time.
//
//	event                         file        what comes of it
//
//	Spooled, KeyErased            hosts.go    an item is released, and queued on every route
//	Connected, Disconnected       route.go    a route starts again with all that is unsaved
//	NextOffers                    offers.go   the next round of offers, of one lane
//	                              backfill.go saved items that a server lacks, when nothing else waits
//	Acknowledged, ReceiptsChecked answers.go  receipts are counted, and items are settled in order
//	Kept                          answers.go  a server need not be sent the item again
//	Refused, Denied               refusals.go the offer is made again later, at the server's expense
//	Cut                           refusals.go what lies below the authority's cut is given up
//	Tick, Echoed                  liveness.go a connection is pinged, or given up
//
// An event returns what its own caller needs. What concerns anyone else is added to
// the Outbox's Effects.
//
// Three decisions are each made in one place:
//
//   - whether an item is saved: package quorum, which Outbox.countReceipt asks;
//   - by which routes an item goes: Outbox.dispatch;
//   - who has shown that it has an item: Item.markHeldBy.
//
// Three servers may lie, stay silent or read nothing. So every queue has a bound
// that does not depend on any server, and each answer has to close an open offer.
package outbound
