package trust

import (
	"errors"
	"fmt"
	"slices"
)

// MaxRelays bounds the relays of a cluster. Every server keeps a connection for each.
const MaxRelays = 1024

// A Relay carries hosts' batches to the servers, and their receipts back. Nobody believes
// what it says (R29). It is listed so that hosts can find it, and so that servers know
// which callers may carry the batches of others.
type Relay struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Site    string `json:"site"`
	Key     Key    `json:"key"` // Ed25519: TLS

	// Drained tells hosts to choose another relay. Servers go on taking what this one brings,
	// so that it can finish what is open.
	Drained bool `json:"drained,omitempty"`
}

// RelayOf returns the relay that has this key. A revoked relay is no longer listed.
func (c *Cluster) RelayOf(key Key) (Relay, bool) {
	i := slices.IndexFunc(c.Relays, func(r Relay) bool { return r.Key == key })
	if i < 0 {
		return Relay{}, false
	}
	return c.Relays[i], true
}

// checkRelays takes the keys and addresses that the servers have, and adds the relays' own.
func (c *Cluster) checkRelays(keys map[Key]bool, addresses map[string]bool) error {
	if len(c.Relays) > MaxRelays {
		return fmt.Errorf("a cluster has at most %d relays", MaxRelays)
	}
	names := map[string]bool{}
	for _, r := range c.Relays {
		if err := errors.Join(CheckName(r.Name), CheckName(r.Site)); err != nil {
			return err
		}
		switch {
		case names[r.Name]:
			return fmt.Errorf("two relays are named %s", r.Name)
		case !isPlainAddress(r.Address) || addresses[r.Address]:
			return fmt.Errorf("relay %s needs an address of its own", r.Name)
		case keys[r.Key] || c.IsRevoked(r.Key):
			return fmt.Errorf("the key of relay %s is revoked, or is another machine's: make new keys on that relay", r.Name)
		}
		names[r.Name] = true
		addresses[r.Address] = true
		keys[r.Key] = true
	}
	return nil
}

// joinRelays returns the relays for a file that joins two branches, given its servers and
// its revoked keys. Where two relays share a name, an address or a key, the earlier one in
// candidates stays. Leaving a relay out loses nothing: its hosts choose another.
func joinRelays(joined *Cluster, candidates []Relay) []Relay {
	var kept []Relay
	for _, r := range candidates {
		clashesWithRelay := slices.ContainsFunc(kept, func(k Relay) bool {
			return k.Name == r.Name || k.Address == r.Address || k.Key == r.Key
		})
		clashesWithServer := slices.ContainsFunc(joined.Servers, func(s Server) bool { return s.Address == r.Address })
		if !clashesWithRelay && !clashesWithServer && !joined.IsRevoked(r.Key) {
			kept = append(kept, r)
		}
	}
	return kept[:min(len(kept), MaxRelays)]
}
