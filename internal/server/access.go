package server

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardwitness/shardwitness/internal/budget"
	"github.com/shardwitness/shardwitness/internal/gate"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A caller is one TLS key, with all its connections.
type caller struct {
	account  *budget.Account
	visits   map[*visit]bool // guarded by callers.mu
	refuting gate.Lock
}

// A visit is one admitted connection.
type visit struct {
	*caller
	tab        *tab
	conn       *wire.Conn
	key        trust.Key
	name       string
	enrollment *trust.Enrollment // of a host
	grant      *trust.Grant      // of an investigator; a peer has neither

	told   atomic.Uint32          // the newest cluster file that it was sent, or has sent
	outbox atomic.Pointer[outbox] // once it has begun to make offers
}

func (v *visit) isPeer() bool { return v.enrollment == nil && v.grant == nil }

func (v *visit) class() budget.Class {
	switch {
	case v.enrollment != nil:
		return budget.Host
	case v.grant != nil:
		return budget.Investigator
	}
	return budget.Peer
}

// maySee reports whether v may see a host's ciphertext, headers and checkpoints.
func (v *visit) maySee(host string) bool {
	return v.isPeer() || v.grant != nil && v.grant.Covers(host)
}

// inForce checks what can change during a visit.
func (v *visit) inForce(cluster *trust.Cluster, now time.Time) (err error) {
	switch {
	case v.enrollment != nil:
		err = v.enrollment.InForce(cluster, now)
	case v.grant != nil:
		err = v.grant.InForce(cluster, now)
	case cluster.IndexOf(v.key) < 0:
		err = fmt.Errorf("version %d of the cluster file has no server with this key", cluster.Version)
	}
	if err != nil {
		return refuse(wire.CodeDenied, "%v", err)
	}
	return nil
}

func (v *visit) receive() (wire.Frame, error) {
	if !v.conn.Buffered() {
		v.conn.SetReadDeadline(time.Now().Add(idleTimeout))
	}
	f, err := v.conn.Receive()
	v.tab.Progress()
	return f, err
}

func (v *visit) send(m wire.Message) error {
	v.conn.SetWriteDeadline(time.Now().Add(stalledWriteTimeout))
	return v.conn.Send(m)
}

// admit lets a caller in, if its credential is good and there is room. TLS has shown
// that it holds the key.
func (s *Server) admit(tab *tab, conn *wire.Conn, who *wire.Caller) (*visit, error) {
	v, err := s.identify(who)
	if err != nil {
		return nil, err
	}
	v.tab, v.conn = tab, conn
	account, err := tab.Admit(v.class(), v.key)
	if err != nil {
		return nil, refuse(wire.CodeLater, "%v", err)
	}
	return v, s.callers.enter(v, account)
}

// identify checks a caller's credential, and returns a visit that has no connection yet.
func (s *Server) identify(who *wire.Caller) (*visit, error) {
	cluster, v := s.Cluster(), &visit{key: who.Key, name: "peer"}
	if who.Cluster != cluster.ID() {
		return nil, refuse(wire.CodeDenied, "this server belongs to another cluster: check the cluster file")
	}
	r, holder := codec.NewReader(who.Credential), who.Key
	var err error
	switch who.Role {
	case wire.RoleEmitter:
		v.enrollment = new(trust.Enrollment)
		v.enrollment.Read(r)
		v.name, holder, err = v.enrollment.Host, v.enrollment.Link, v.enrollment.Verify(cluster)
	case wire.RoleInvestigator:
		v.grant = new(trust.Grant)
		v.grant.Read(r)
		v.name, holder, err = v.grant.Holder, v.grant.Link, v.grant.Verify(cluster)
	}
	if err = errors.Join(r.Done(), err); err != nil {
		return nil, refuse(wire.CodeDenied, "%v", err)
	}
	if holder != who.Key {
		return nil, refuse(wire.CodeDenied, "the credential of %s was made for another key", v.name)
	}
	if err := v.inForce(cluster, s.config.Now()); err != nil {
		return nil, err
	}
	return v, nil
}

// review applies a new cluster file to those who are connected. It tells emitters
// of new keys, and hangs up on whoever is revoked.
//
// A revoked host loses its connections even if they carry other hosts' offers.
// Those hosts lose nothing: an honest emitter connects again under the key of one
// that is still enrolled, and offers again what is unsaved.
func (s *Server) review(cluster *trust.Cluster) {
	update := &wire.ClusterFile{File: cluster.Marshal()}
	for _, v := range s.callers.all() {
		if out := v.outbox.Load(); out != nil {
			v.told.Store(cluster.Version)
			out.post(update)
		}
		if v.inForce(cluster, s.config.Now()) != nil {
			v.conn.Close()
		}
	}
}

type callers struct {
	mu     sync.Mutex
	byKey  map[trust.Key]*caller
	closed bool
	active sync.WaitGroup
}

func (c *callers) enter(v *visit, account *budget.Account) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return refuse(wire.CodeLater, "%v", errClosed)
	}
	v.caller = c.byKey[v.key]
	if v.caller == nil {
		v.caller = &caller{account: account, visits: map[*visit]bool{}}
		c.byKey[v.key] = v.caller
	}
	v.visits[v] = true
	c.active.Add(1)
	return nil
}

func (c *callers) leave(v *visit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(v.visits, v)
	if len(v.visits) == 0 {
		delete(c.byKey, v.key)
	}
	c.active.Done()
}

func (c *callers) all() (all []*visit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, caller := range c.byKey {
		for v := range caller.visits {
			all = append(all, v)
		}
	}
	return all
}

// wait admits no one else, and returns once all have left.
func (c *callers) wait() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.active.Wait()
}
