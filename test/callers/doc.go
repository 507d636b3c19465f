// Package callers attacks one real server process with every way of wasting its
// connections, memory, processor time and disk that we know of (R26, R27).
//
// Three other servers are silent, so nothing is saved without the one under attack.
// The attacker has their keys and those of a hundred hosts, and calls from the same
// address as everybody else.
package callers
