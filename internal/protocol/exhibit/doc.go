// Package exhibit proves single entries to someone who gets no epoch's secret (R42). It does no I/O and reads no clock.
//
// The invariant is that an exhibit shows only batches which the host's keys have signed and seven servers store.
//
// A bundle keeps a thief from rewriting the open epoch by the entries' tags. An exhibit cannot check those, so
// the header key alone could forge one. The servers' words take the tags' place: one of seven servers is honest,
// an honest server stores a marked batch only once it is agreed, and no rival of a saved batch is ever agreed (R9).
//
// The header commits to the ciphertext, but not to its key. Finding a second key for an honest ciphertext takes
// about 2^128 tries. A thief can make a batch of his own that opens under two keys, but he could as well have
// sealed either reading. The epoch's bundle shows which one the ratchet gives.
package exhibit
