// Package proof decides what is proven of one epoch (R19). It does no I/O, reads no
// clock and starts no goroutine.
//
// An Assembly takes whatever servers send of an epoch, and ends in a SignedEpoch, which
// holds only what the host signed. An entry in it has passed these checks, in this order:
//
//	Prover.verify          the checkpoint leads back to the authority
//	Assembly.findSigned    the header is signed, or a later one that is chains back to it
//	Assembly.decode        all ten shares, computed again from four, give the header's root
//	Prover.open            the batch decrypts, and the entry's own tag passes
//
// What is signed and does not get that far has a Lack, which says why (R20). Evidence is
// made of signed epochs, and Prover.Read takes one through the same checks again.
//
// Nothing here chooses between rivals. Package verdict does, by what agreed.go finds, and
// by what the files unmarked_*.go find in epochs from before the switch to agreement.
package proof
