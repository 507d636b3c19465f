package chain

import "crypto/sha256"

// Name returns what servers agree on before they store a batch (R9). Unlike the fingerprint, it
// covers the signature. A checkpoint's name is its Hash.
func (s *SignedHeader) Name() Hash {
	var both [len(s.Fingerprint) + len(s.Signature)]byte
	copy(both[:], s.Fingerprint[:])
	copy(both[len(s.Fingerprint):], s.Signature[:])
	return sha256.Sum256(both[:])
}

// ReceiptHash returns what a receipt for the batch is for, given whether its checkpoint is marked (R11).
//
// Servers take a batch by its ticket, and check no signature. So a thief who has a copy of a host's memory,
// and carries its batches, can have them stored with worthless signatures. Such a copy has the host's
// fingerprint but another name, so in a marked epoch the host cannot mistake its receipts for its own.
func (s *SignedHeader) ReceiptHash(marked bool) Hash {
	if marked {
		return s.Name()
	}
	return s.Fingerprint
}
