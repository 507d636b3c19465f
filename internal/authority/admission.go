package authority

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// An admission judges one set of requests against the register.
//
// A request says nothing of who made it. So where two new ones claim one name or one
// key, both are refused: the thief's may be the first.
type admission struct {
	cluster *trust.Cluster
	role    identity.Role
	terms   Terms
	lives   *lifeCounter

	records    []Record
	hasChanged bool
	byKey      map[trust.Key]int // places in records
	spellings  map[string]string // of the hosts' names, by their lower case

	// How many different requests, of those with unknown keys, claim each.
	nameClaims map[string]int
	keyClaims  map[trust.Key]int
}

func newAdmission(c *trust.Cluster, records []Record, role identity.Role, terms Terms, requests []identity.Request) *admission {
	m := &admission{
		cluster:    c,
		role:       role,
		terms:      terms,
		lives:      newLifeCounter(c, records, terms),
		records:    records,
		byKey:      map[trust.Key]int{},
		spellings:  map[string]string{},
		nameClaims: map[string]int{},
		keyClaims:  map[trust.Key]int{},
	}
	for place := range records {
		m.remember(place)
	}
	isCounted := map[identity.Request]bool{}
	for _, r := range requests {
		_, isKnown := m.find(r)
		if isKnown || isCounted[r] || checkRequest(r, role) != nil {
			continue
		}
		isCounted[r] = true
		m.nameClaims[r.Name]++
		for _, key := range keysOf(r) {
			m.keyClaims[key]++
		}
	}
	return m
}

func keysOf(r identity.Request) []trust.Key {
	if r.Role == identity.Host {
		return []trust.Key{r.Link, r.Root}
	}
	return []trust.Key{r.Link}
}

func (m *admission) remember(place int) {
	if record := m.records[place]; record.Role == identity.Host {
		m.spellings[strings.ToLower(record.Name)] = record.Name
	}
	for _, key := range keysOf(m.records[place].Request) {
		m.byKey[key] = place
	}
}

// find returns the place of a record that has one of a request's keys.
func (m *admission) find(r identity.Request) (place int, isKnown bool) {
	for _, key := range keysOf(r) {
		if place, isKnown := m.byKey[key]; isKnown {
			return place, true
		}
	}
	return 0, false
}

// admit returns a request's record. A request that it refuses changes nothing.
func (m *admission) admit(r identity.Request) (Record, error) {
	if err := checkRequest(r, m.role); err != nil {
		return Record{}, err
	}
	place, isKnown := m.find(r)
	var record Record
	if isKnown {
		record = m.records[place]
	} else {
		var err error
		record, err = m.newRecord(r)
		if err != nil {
			return Record{}, err
		}
	}
	// A record that was recalled from an enrollment has only these.
	isSameHolder := record.Role == r.Role && record.Name == r.Name && slices.Equal(keysOf(record.Request), keysOf(r))
	if !isSameHolder {
		return Record{}, fmt.Errorf("the request of %s repeats a key of %s %s: every machine makes its own keys", r.Name, record.Role, record.Name)
	}
	if record.Registrar != 0 {
		return Record{}, errDelegated(r.Name)
	}
	if record.IsRevoked(m.cluster) {
		return Record{}, fmt.Errorf("the keys of %s are revoked: make new ones with 'shardwitness keygen', in an empty folder", r.Name)
	}

	if !m.terms.Until.IsZero() {
		record.Until = wholeSeconds(m.terms.Until)
	}
	switch {
	case !isKnown:
		m.records = append(m.records, record)
		m.remember(len(m.records) - 1)
		m.hasChanged = true
	case !record.Until.Equal(m.records[place].Until):
		m.records[place] = record
		m.hasChanged = true
	}
	return record, nil
}

// newRecord returns the record for keys that the register does not have.
func (m *admission) newRecord(r identity.Request) (Record, error) {
	if r.Role != identity.Host {
		return Record{Request: r}, nil
	}
	if m.nameClaims[r.Name] > 1 {
		return Record{}, fmt.Errorf("there are several requests with new keys for %s, and a host makes one: find out who made the others", r.Name)
	}
	if m.keyClaims[r.Link] > 1 || m.keyClaims[r.Root] > 1 {
		return Record{}, fmt.Errorf("the request of %s repeats a key of a new request: every machine makes its own keys", r.Name)
	}
	// To people and to DNS these are one machine. As two hosts, a grant or a revocation would miss one of them.
	_, isKnown := m.lives.last[r.Name]
	if other, isTaken := m.spellings[strings.ToLower(r.Name)]; isTaken && !isKnown {
		return Record{}, fmt.Errorf("%s differs only in case from the host %s: make its keys again, under that name or a distinct one", r.Name, other)
	}
	return m.lives.next(r)
}
