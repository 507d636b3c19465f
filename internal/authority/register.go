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
	Life uint32 `json:"life,omitzero"` // hosts
}

// Enroll returns an enrollment without an end for each request, in order. New
// keys start a new life of their host; keys seen before keep the life they have.
func (a *Authority) Enroll(requests ...identity.Request) ([]*trust.Enrollment, error) {
	return a.EnrollUntil(time.Time{}, requests...)
}

// EnrollUntil is Enroll for hosts that may write only until a time. Enrolling
// them again with a later one renews them.
func (a *Authority) EnrollUntil(until time.Time, requests ...identity.Request) ([]*trust.Enrollment, error) {
	enrollments := make([]*trust.Enrollment, len(requests))
	err := a.locked(func(c *trust.Cluster) error {
		lives, err := a.register(c, identity.Host, requests)
		if err != nil {
			return err
		}
		var signers errgroup.Group
		signers.SetLimit(runtime.GOMAXPROCS(0))
		for i, r := range requests {
			enrollments[i] = &trust.Enrollment{Host: r.Name, Life: lives[i], Root: r.Root, Link: r.Link, NotAfter: wholeSeconds(until)}
			signers.Go(func() error { return enrollments[i].Sign(c, a.key) })
		}
		return signers.Wait()
	})
	if err != nil {
		return nil, err
	}
	return enrollments, nil
}

// Grant lets an investigator read the hosts that match the patterns, until a time.
func (a *Authority) Grant(r identity.Request, hosts []string, until time.Time) (*trust.Grant, error) {
	g := &trust.Grant{Holder: r.Name, Link: r.Link, Hosts: hosts, NotAfter: wholeSeconds(until)}
	err := a.locked(func(c *trust.Cluster) error {
		if err := g.Sign(c, a.key); err != nil {
			return err
		}
		_, err := a.register(c, identity.Investigator, []identity.Request{r})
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
	records, err := a.readRegister()
	if err != nil {
		return nil, err
	}
	var keys []trust.Key
	for _, r := range records {
		isThatLife := life == 0 || r.Life == life
		if r.Role == role && r.Name == name && isThatLife {
			keys = append(keys, r.Link)
		}
	}
	if len(keys) == 0 {
		if life != 0 {
			name = fmt.Sprintf("%s with life %d", name, life)
		}
		return nil, fmt.Errorf("there is no %s %s: 'shardwitness show %s' lists them", role, name, a.dir)
	}
	return keys, nil
}

// register records all the requests or none, and returns the life of each.
func (a *Authority) register(c *trust.Cluster, role identity.Role, requests []identity.Request) ([]uint32, error) {
	records, err := a.readRegister()
	if err != nil {
		return nil, err
	}
	before, revoked := len(records), keySet(c.Revoked)
	byKey, lastLife := map[trust.Key]Record{}, map[string]uint32{}
	remember := func(r Record) {
		byKey[r.Link], lastLife[r.Name] = r, max(lastLife[r.Name], r.Life)
		if r.Role == identity.Host {
			byKey[r.Root] = r
		}
	}
	for _, r := range records {
		remember(r)
	}
	lives := make([]uint32, len(requests))
	for i, r := range requests {
		if err := checkRequest(r, role); err != nil {
			return nil, err
		}
		record, known := byKey[r.Link]
		if !known {
			record, known = byKey[r.Root]
		}
		switch {
		case revoked[r.Link]:
			return nil, fmt.Errorf("the keys of %s are revoked: make new ones with 'shardwitness keygen'", r.Name)
		case known && record.Request != r:
			return nil, fmt.Errorf("the request of %s repeats a key of %s %s: every machine makes its own keys", r.Name, record.Role, record.Name)
		case !known:
			record = (Record{Request: r})
			if role == identity.Host {
				record.Life = lastLife[r.Name] + 1
			}
			records = append(records, record)
			remember(record)
		}
		lives[i] = record.Life
	}
	if len(records) == before {
		return lives, nil
	}
	return lives, a.writeRegister(records)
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
	return durable.WriteFile(a.fs, filepath.Join(a.dir, RegisterFile), file.Bytes())
}

func wholeSeconds(t time.Time) time.Time { return t.Truncate(time.Second).UTC() }
