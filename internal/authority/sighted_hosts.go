package authority

import (
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// HasSighted reports whether a sighting has a life of a wanted host. That is how the authority learns of a registrar's hosts.
func (a *Authority) HasSighted(isWanted func(host string) bool) (bool, error) {
	for sighting, err := range a.sightings {
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(sighting.Cuts, func(cut trust.Cut) bool { return isWanted(cut.Host) }) {
			return true, nil
		}
	}
	return false, nil
}
