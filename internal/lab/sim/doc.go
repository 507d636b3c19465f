// Package sim runs ten real servers, real emitters, liars, thieves and rebuilds
// in one synctest bubble, on simulated disks and a simulated network. A seed
// decides everything that happens to them. docs/simulator.md says how to use it.
//
// What is simulated:
//
//	network.go   connections, delays, partitions and resets
//	computer.go  a machine, its disk and its clock, and one process on it
//
// Who takes part:
//
//	world.go     the authority, the investigator, and the simulator's own lock
//	node.go      a server, honest or not, and its supervisor
//	carrier.go   an emitter, its hosts, and the entries that they write
//	thief.go     someone who has a host's disk, and signs rivals with it
//	operator.go  who has old entries expire
//
// What happens to them:
//
//	plan.go      what a seed draws
//	faults.go    each kind of fault
//	agreement.go the switch to agreement, and the thieves that are added against it
//	lone.go      a record that only votes protect, and votes that are split
//	schedule.go  the order of things: faults, healing, and the last checks
//
// What must hold:
//
//	record.go         all that was written, and who gave a receipt for it
//	budget.go         which servers count among the three faults
//	check_saving.go   P1, P4, R6, R8, R9 and R16, at each receipt and each save
//	check_rivals.go   R9, that honest servers never store rivals
//	check_holding.go  R24, and that all ten converge
//	check_rebuild.go  P1, P2, P4 and P6, in what a rebuild returns
//	check_cuts.go     R33, at each cut and each save
//	check_secrets.go  P3
package sim
