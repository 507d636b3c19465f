package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/lab/attack"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// What an attacker has, unless the workload or the command line says otherwise.
const (
	DefaultConnections = 1000
	DefaultAttackRate  = 20_000_000 // bytes a second
	DefaultAttackCores = 2
)

// An Attacker is the part of a Fault that only an attack has. The fault's How lists
// the kinds of attack, with commas. Its Servers are taken over: the attacker has
// their keys, and they do nothing for anyone else.
type Attacker struct {
	Targets      []int   `json:"targets,omitempty"`       // default: all other servers, unless relays are named
	TargetRelays []int   `json:"target_relays,omitempty"` // they come before the servers
	StolenHosts  int     `json:"stolen_hosts,omitzero"`
	Connections  int     `json:"connections,omitzero"`
	Focus        float64 `json:"focus,omitzero"`     // the share of them that go to the first target
	Addresses    int     `json:"addresses,omitzero"` // to call from; with none, he has the honest callers' own
	Rate         int64   `json:"bytes_per_second,omitzero"`
	Cores        int     `json:"cores,omitzero"`
}

// checkAttack fills in what was left out, and says what is wrong with the rest.
func (f *Fault) checkAttack() error {
	f.Connections = cmp.Or(f.Connections, DefaultConnections)
	f.Rate = cmp.Or(f.Rate, DefaultAttackRate)
	f.Cores = cmp.Or(f.Cores, DefaultAttackCores)
	if len(f.Targets)+len(f.TargetRelays) == 0 {
		for n := range disperse.Servers {
			if !slices.Contains(f.Servers, n) {
				f.Targets = append(f.Targets, n)
			}
		}
	}
	switch {
	case len(f.Targets)+len(f.TargetRelays) == 0 || !areServers(f.Targets):
		return errors.New("targets are different servers from 0 to 9")
	case !within(f.StolenHosts, maxHosts) || !within(f.Connections, maxHosts):
		return fmt.Errorf("stolen_hosts and connections are between 0 and %d", maxHosts)
	case !within(f.Focus, 1) || !within(f.Addresses, 254):
		return errors.New("focus is at most 1, and addresses at most 254")
	case f.Rate < 0 || f.Cores < 0:
		return errors.New("bytes_per_second and cores may not be negative")
	case f.For <= 0 || f.For.Duration() > attack.MaxDuration:
		return fmt.Errorf("an attack lasts some time, and at most %v", attack.MaxDuration)
	}
	return attack.Check(strings.Split(f.How, ","), f.StolenHosts, len(f.Servers))
}

// StolenPrefix returns how the names of the hosts begin that a fault steals. They are
// not among the workload's own.
func StolenPrefix(fault int) string { return fmt.Sprint("stolen-", fault) }

// StolenNames returns the names of an attacker's hosts.
func StolenNames(prefix string, hosts int) (names []string) {
	for i := range hosts {
		names = append(names, fmt.Sprintf("%s-%05d", prefix, i))
	}
	return names
}

// A Probe does, in the middle of a run, something that an operator or an investigator
// would. It is timed, and has to succeed by the end of its period.
type Probe struct {
	Period
	Do     string `json:"do"`
	Server int    `json:"server,omitzero"` // to restart
}

// What a probe does.
const (
	NewHost      = "new-host" // a real 'emit' that has never connected saves one entry
	Emit         = "emit"     // a real 'emit' saves 50 entries a second, until shortly before the period ends
	RebuildProbe = "rebuild"  // a real 'rebuild' gives all that the workload's hosts have saved so far
	Restart      = "restart"  // a server is killed, starts again at once, and becomes ready
)

func (p Probe) check(duration Seconds) error {
	switch {
	case !slices.Contains([]string{NewHost, Emit, RebuildProbe, Restart}, p.Do):
		return fmt.Errorf("do is one of %s, %s, %s and %s", NewHost, Emit, RebuildProbe, Restart)
	case !p.valid() || p.For == 0 || p.End() > duration:
		return errors.New("it needs at_s and for_s within the run")
	case !areServers([]int{p.Server}):
		return errors.New("a server is from 0 to 9")
	}
	return nil
}
