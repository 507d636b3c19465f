package fleet

import "github.com/shardwitness/shardwitness/rebuild"

// Premises are what a verdict takes for granted of a host's lives: that there are no others, and that
// each retired one has no later epoch. A machine that saves its spool late can refute either (R51).
//
// They map each life to the epoch at which it was retired, or to nil.
type Premises map[uint32]*uint32

// PremisesOf returns those of a report.
func PremisesOf(report *rebuild.Report) Premises {
	premises := Premises{}
	for _, life := range report.Lives {
		premises[life.Life] = nil
		if life.Retirement != nil {
			premises[life.Life] = &life.Retirement.Epoch
		}
	}
	return premises
}

// HoldIn reports whether a later report of the host shows no other life, and each of the retirements.
func (p Premises) HoldIn(present *rebuild.Report) bool {
	for life, retiredNow := range PremisesOf(present) {
		retiredThen, wasKnown := p[life]
		isRefuted := retiredThen != nil && (retiredNow == nil || *retiredNow != *retiredThen)
		if !wasKnown || isRefuted {
			return false
		}
	}
	return true
}
