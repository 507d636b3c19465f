// Package batching is the inside of an emitter, up to the point where a batch is safe
// on the host's disk, and again from the point where it is saved. Package emitter is
// its public face, and says what each method promises.
//
// An entry goes through these steps, each in the file or package named:
//
//	input.go    it waits, or is refused, if the host has no allowance or no room for it
//	host.go     room is reserved, the entry is tagged, and its key is erased
//	linger.go   its batch waits briefly for more
//	epoch.go    the batch is cut and encrypted
//	sign.go     it is dispersed and signed
//	write.go    it is synced to the spool
//	outbound    each of the ten servers is offered its share, and their receipts are counted
//	saves.go    the caller is told that it is saved, in order
//	tidy.go     the spool forgets it
package batching
