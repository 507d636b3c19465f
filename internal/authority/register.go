package authority

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// A Record is one line of the register: keys that the authority has signed for.
type Record struct {
	identity.Request
	// The rest is for hosts, and is as in their enrollments.
	Life          uint32             `json:"life,omitzero"`
	Registrar     trust.RegistrarID  `json:"registrar,omitzero"` // only in a life that was recalled
	TimesRevoked  uint32             `json:"times_revoked,omitzero"`
	OrdersDigest  trust.OrdersDigest `json:"orders_digest,omitzero"`
	NeededVersion uint32             `json:"needed_version,omitzero"`
	Until         time.Time          `json:"until,omitzero"` // the end of the last edition that was signed

	// IsAgreed says that the life is known to have begun after the switch to agreement (R37). Earlier releases did not note that.
	IsAgreed bool `json:"agreed,omitzero"`
}

func recordOf(e *trust.Enrollment) Record {
	return Record{
		Request:       identity.Request{Role: identity.Host, Name: e.Host, Link: e.Link, Root: e.Root},
		Life:          e.Life,
		Registrar:     e.Registrar,
		TimesRevoked:  e.TimesRevoked,
		OrdersDigest:  e.OrdersDigest,
		NeededVersion: e.NeededVersion,
		Until:         e.NotAfter,
		IsAgreed:      e.IsRegistrars(), // no server takes an unmarked epoch of such a life
	}
}

// Enrollment returns a host's enrollment, unsigned.
func (r Record) Enrollment(c *trust.Cluster) *trust.Enrollment {
	return &trust.Enrollment{
		Cluster:       c.ID(),
		Host:          r.Name,
		Life:          r.Life,
		Root:          r.Root,
		Link:          r.Link,
		NotAfter:      r.Until,
		Registrar:     r.Registrar,
		TimesRevoked:  r.TimesRevoked,
		OrdersDigest:  r.OrdersDigest,
		NeededVersion: r.NeededVersion,
	}
}

// IsRevoked reports whether c revokes the record's keys.
func (r Record) IsRevoked(c *trust.Cluster) bool {
	if r.Role == identity.Host {
		return r.Enrollment(c).IsRevoked(c)
	}
	grant := trust.Grant{Holder: r.Name, Link: r.Link}
	return grant.IsRevoked(c)
}

// Terms are what the operator says about a set of enrollments.
type Terms struct {
	// Until is when the hosts may no longer write. Enrolling them again with a later time
	// renews them. Zero leaves a life the end that it has, and gives a new one none.
	Until time.Time
	// NewLives are patterns of the known hosts that may each begin one more life.
	// A request says nothing of who made it, and a thief can leave any number.
	NewLives []string
}

// Enroll returns an enrollment for each request, in order. It gives no known host a new life.
func (a *Authority) Enroll(requests ...identity.Request) ([]*trust.Enrollment, error) {
	return a.EnrollOn(Terms{}, requests...)
}

// EnrollOn returns an enrollment for each request, in order, or enrolls none. Keys that
// were seen before keep the life that they have.
func (a *Authority) EnrollOn(terms Terms, requests ...identity.Request) ([]*trust.Enrollment, error) {
	return a.enroll(terms, requests, stopAtRefusal)
}

// EnrollEach is EnrollOn for requests that anybody may have left. One that is refused
// keeps no other from being enrolled.
func (a *Authority) EnrollEach(terms Terms, requests ...identity.Request) (enrollments []*trust.Enrollment, refusals []error, err error) {
	enrollments, err = a.enroll(terms, requests, func(refusal error) error {
		refusals = append(refusals, refusal)
		return nil
	})
	return enrollments, refusals, err
}

func stopAtRefusal(refusal error) error { return refusal }

func (a *Authority) enroll(terms Terms, requests []identity.Request, onRefusal func(error) error) (enrollments []*trust.Enrollment, err error) {
	err = a.locked(func(c *trust.Cluster) error {
		records, err := a.register(c, identity.Host, terms, requests, onRefusal)
		if err != nil {
			return err
		}
		var signers errgroup.Group
		signers.SetLimit(runtime.GOMAXPROCS(0))
		for _, record := range records {
			enrollment := record.Enrollment(c)
			enrollments = append(enrollments, enrollment)
			signers.Go(func() error { return enrollment.Sign(c, a.key) })
		}
		return signers.Wait()
	})
	if err != nil {
		return nil, err
	}
	return enrollments, nil
}

// Recall puts back into the register those of some enrollments that it lacks, and
// returns them. They are signed, so anyone may bring them.
// Each life gets the latest end that any of its editions has.
func (a *Authority) Recall(enrollments ...*trust.Enrollment) (recalled []Record, err error) {
	err = a.locked(func(c *trust.Cluster) error {
		records, err := a.readRegister()
		if err != nil {
			return err
		}
		places := map[trust.Digest]int{}
		for place, record := range records {
			places[record.Enrollment(c).Digest()] = place
		}
		for _, e := range enrollments {
			place, isKnown := places[e.Digest()]
			if isKnown && !e.Renews(records[place].Enrollment(c)) {
				continue
			}
			if err := e.Verify(c); err != nil {
				return err
			}
			if isKnown {
				records[place].Until = e.NotAfter
				continue
			}
			places[e.Digest()] = len(records)
			records = append(records, recordOf(e))
			recalled = append(recalled, recordOf(e))
		}
		if err := a.writeRegister(records); err != nil {
			return err
		}
		return a.changeStanding(func(s *standing) { s.NeedsRecall = false })
	})
	if err != nil {
		return nil, err
	}
	return recalled, nil
}

// Grant lets an investigator read the hosts that match the patterns, until a time.
func (a *Authority) Grant(r identity.Request, hosts []string, until time.Time) (*trust.Grant, error) {
	return a.GrantNarrowly(r, hosts, until, trust.Narrowing{})
}

// GrantNarrowly is Grant with something taken away (R40).
func (a *Authority) GrantNarrowly(r identity.Request, hosts []string, until time.Time, narrowing trust.Narrowing) (*trust.Grant, error) {
	narrowing.Since, narrowing.Until = wholeSeconds(narrowing.Since), wholeSeconds(narrowing.Until)
	g := &trust.Grant{Holder: r.Name, Link: r.Link, Hosts: hosts, NotAfter: wholeSeconds(until), Narrowing: narrowing}
	err := a.locked(func(c *trust.Cluster) error {
		if slices.Contains(c.RevokedHolders, r.Name) {
			return fmt.Errorf("the investigator %s is revoked for good: make new keys under another name", r.Name)
		}
		if err := g.Sign(c, a.key); err != nil {
			return err
		}
		_, err := a.register(c, identity.Investigator, Terms{}, []identity.Request{r}, stopAtRefusal)
		return err
	})
	if err != nil {
		return nil, err
	}
	return g, nil
}

// Records returns the register, oldest first.
func (a *Authority) Records() ([]Record, error) { return a.readRegister() }

// Find returns the link keys of a host or an investigator. A life other than 0
// picks that one.
func (a *Authority) Find(role identity.Role, name string, life uint32) ([]trust.Key, error) {
	records, err := a.findRecords(role, name, life)
	if err != nil {
		return nil, err
	}
	var keys []trust.Key
	for _, r := range records {
		keys = append(keys, r.Link)
	}
	return keys, nil
}

// findRecords returns at least one record, or an error.
func (a *Authority) findRecords(role identity.Role, name string, life uint32) ([]Record, error) {
	records, err := a.readRegister()
	if err != nil {
		return nil, err
	}
	var found []Record
	for _, r := range records {
		isThatLife := life == 0 || r.Life == life
		if r.Role == role && r.Name == name && isThatLife {
			found = append(found, r)
		}
	}
	if len(found) == 0 {
		return nil, a.notInRegister(role, name, life)
	}
	return found, nil
}

func (a *Authority) notInRegister(role identity.Role, name string, life uint32) error {
	if life != 0 {
		name = fmt.Sprintf("%s with life %d", name, life)
	}
	return fmt.Errorf("there is no %s %s: 'shardwitness show %s' lists them", role, name, a.dir)
}

// register records the requests, and returns the record of each that is not refused. It tells
// onRefusal of the others, and records none if that returns an error.
func (a *Authority) register(c *trust.Cluster, role identity.Role, terms Terms, requests []identity.Request, onRefusal func(error) error) ([]Record, error) {
	if err := trust.CheckTime(wholeSeconds(terms.Until)); err != nil {
		return nil, err
	}
	records, err := a.readRegister()
	if err != nil {
		return nil, err
	}
	s, err := a.readStanding()
	if err != nil {
		return nil, err
	}
	admission := newAdmission(c, records, role, terms, requests)
	var found []Record
	for _, request := range requests {
		record, refusal := admission.admit(request)
		if refusal == nil {
			found = append(found, record)
		} else if err := onRefusal(refusal); err != nil {
			return nil, err
		}
	}
	beginsLives := role == identity.Host && len(admission.records) > len(records)
	if err := s.checkMayBeginLives(c); err != nil && beginsLives {
		return nil, err
	}
	if !admission.hasChanged {
		return found, a.stampFiles(s) // an earlier call may have died before that
	}
	return found, a.writeRegister(admission.records)
}

func (a *Authority) readRegister() ([]Record, error) {
	name := filepath.Join(a.dir, RegisterFile)
	b, err := durable.ReadFile(a.fs, name)
	if err != nil {
		return nil, fmt.Errorf("%w: restore the register from its backup, since without it a life could be given out twice", err)
	}
	lines := slices.Collect(bytes.Lines(b))
	records := make([]Record, len(lines))
	for i, line := range lines {
		if err := json.Unmarshal(line, &records[i]); err != nil {
			return nil, fmt.Errorf("%s is damaged at line %d: restore it from its backup", name, i+1)
		}
	}
	return records, nil
}

func (a *Authority) writeRegister(records []Record) error {
	var file bytes.Buffer
	lines := json.NewEncoder(&file)
	for _, r := range records {
		if err := lines.Encode(r); err != nil {
			return err
		}
	}
	return a.replaceFile(RegisterFile, file.Bytes())
}

func wholeSeconds(t time.Time) time.Time { return t.Truncate(time.Second).UTC() }
