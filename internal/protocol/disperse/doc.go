// Package disperse cuts ciphertext and secrets into ten shares, any four of
// which give them back. It does no I/O and reads no clock.
package disperse

import (
	"iter"
	"math/bits"
)

// The numbers that every promise rests on.
const (
	Servers = 10             // shares of everything, one for each server
	Liars   = 3              // servers that may be malicious
	Needed  = Liars + 1      // shares that rebuild; the liars alone have too few
	Quorum  = Needed + Liars // receipts that save; without the liars, Needed remain
)

// A Set is a set of servers, by index.
type Set uint16

// Everyone is the set of all servers.
const Everyone Set = 1<<Servers - 1

// Has reports whether server is in s.
func (s Set) Has(server int) bool { return s>>server&1 == 1 }

// With returns s and server.
func (s Set) With(server int) Set { return s | 1<<server }

// Without returns s with server taken out.
func (s Set) Without(server int) Set { return s &^ (1 << server) }

// Len returns the number of servers in s.
func (s Set) Len() int { return bits.OnesCount16(uint16(s)) }

// All yields the servers in s, lowest first.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint16(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros16(rest)) {
				return
			}
		}
	}
}

// Fours yields every four servers of s, those with the fewest suspects first.
// A search that remembers who was wrong therefore succeeds at its first try
// the next time.
func (s Set) Fours(suspects Set) iter.Seq[Set] {
	return func(yield func(Set) bool) {
		if s.Len() == Needed {
			yield(s)
			return
		}
		for want := range Needed + 1 {
			for _, four := range fours {
				if four&^s == 0 && (four&suspects).Len() == want && !yield(four) {
					return
				}
			}
		}
	}
}

var fours = func() (all []Set) {
	for s := range Everyone + 1 {
		if s.Len() == Needed {
			all = append(all, s)
		}
	}
	return all
}()
