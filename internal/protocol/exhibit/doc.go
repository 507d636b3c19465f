// Package exhibit proves single entries to someone who gets no epoch's secret (R42). It does no I/O and reads no clock.
//
// The invariant is that an exhibit shows only batches which the host's keys have signed and seven servers store.
//
// A bundle keeps a thief from rewriting the open epoch by the entries' tags. An exhibit cannot check those, so
// the header key alone could forge one. The servers' words take the tags' place: one of seven servers is honest,
// an honest server stores a marked batch only once it is agreed, and no rival of a saved batch is ever agreed (R9).
//
// The header commits to the ciphertext, and the ciphertext to its key, so a batch has one reading. Those of earlier
// releases do not commit to their keys, and a thief's need not. He can make such a batch open under two keys,
// and only the epoch's secret shows which one counts. So its entries are given out, but are not proven.
package exhibit
