package sim

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Dice are one sequence of a seed's random numbers. The plan, the faults, the
// workload, the network and the disks each have their own, so that a change in
// how often the product writes does not also change which faults it meets.
type dice struct {
	mu     sync.Mutex
	random *rand.Rand
}

// The sequences.
const (
	planDice uint64 = iota
	faultDice
	workloadDice
	networkDice
	diskDice
	authorityDice
	relayDice
	robberyDice
	windowDice
	agreementDice
	parcelDice
)

func newDice(seed, sequence uint64) *dice {
	return &dice{random: rand.New(rand.NewPCG(seed, sequence))}
}

// below returns a number from 0 to n-1.
func (d *dice) below(n int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.random.IntN(n)
}

// seed returns a number with which to seed something else.
func (d *dice) seed() uint64 { return uint64(d.below(1 << 62)) }

// oneIn is true once in n times.
func (d *dice) oneIn(n int) bool { return d.below(n) == 0 }

// between returns a time from shortest to longest.
func (d *dice) between(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(d.below(int(longest-shortest)+1))
}

// pick returns one of the choices.
func pick[T any](d *dice, choices ...T) T { return choices[d.below(len(choices))] }

// shuffled returns a copy of values in a random order.
func shuffled[T any](d *dice, values []T) []T {
	d.mu.Lock()
	defer d.mu.Unlock()
	result := make([]T, len(values))
	for i, from := range d.random.Perm(len(values)) {
		result[i] = values[from]
	}
	return result
}
