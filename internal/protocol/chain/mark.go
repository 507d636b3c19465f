package chain

import "crypto/sha256"

// A Mark stands for one copy of a batch. A fingerprint cannot, since it leaves the signature out, and
// whoever has a copy of a host's memory can make tickets for a batch with a worthless signature.
type Mark struct {
	Fingerprint Hash
	// Signature stands for the signature, in an eighth of the room. To pass a worthless one off as the host's
	// takes about 2^64 hashes, between the cutting of the batch and its saving. They are of no use for another batch.
	Signature [8]byte
}

// Mark returns the mark of s.
func (s *SignedHeader) Mark() Mark {
	name := s.Name()
	return Mark{Fingerprint: s.Fingerprint, Signature: [8]byte(name[:])}
}

// DigestOfMarks commits to the batches at some indexes of an epoch, with their signatures.
// Index 0 is the checkpoint, which has no mark.
func DigestOfMarks(indexes Range, markAt func(index uint32) Mark) Hash {
	digest := sha256.New()
	digest.Write([]byte("shardwitness/2 marks\x00"))
	for index := max(indexes.First, 1); index <= indexes.Last; index++ {
		mark := markAt(index)
		digest.Write(mark.Fingerprint[:])
		digest.Write(mark.Signature[:])
	}
	return Hash(digest.Sum(nil))
}
