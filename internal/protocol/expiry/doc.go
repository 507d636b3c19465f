// Package expiry has the rules by which deletion is ordered (R33). It does no I/O and reads
// no clock.
//
//	Walk     a server finds how far it has reached in a life (reach.go)
//	Search   the asker picks the epoch to propose (propose.go)
//	Answer   a server signs its consent to proposals (answer.go)
//	Tally    seven identical consents make a cut (tally.go)
//	Plan     the authority judges the answers, and signs (plan.go)
//	Sighting the authority knows by its own clock how old a cut is (sighting.go)
//	Showings a cut that may ignore a hold needs four servers (hold.go)
//	SealedHold a quiet hold takes back what was signed before it (sealed.go)
//
// Why a cut takes nothing young is argued at [Walk]. The cut itself is [trust.Cut].
package expiry
