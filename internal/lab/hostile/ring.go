package hostile

import (
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
)

// A Ring is the hostile servers of one cluster, who share their keys. The zero
// value is an empty ring, for servers in one process.
type Ring struct {
	dir string // if set, the members are those who hold a lock on their file in it

	mu      sync.Mutex
	members [disperse.Servers]*identity.Identity
	secrets map[chain.Hash]disperse.Secret // that it has recovered lately, by checkpoint
}

const maxKeptSecrets = 4096

// Add makes a server a member.
func (r *Ring) Add(server int, id *identity.Identity) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members[server] = id
}

// joinRing makes this process a member of the ring that meets in dir, until it
// ends or closes the result. Each member's file says where its keys are.
func joinRing(dir string, server int, id *identity.Identity) (*Ring, io.Closer, error) {
	keys, err := filepath.Abs(id.Dir)
	if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, nil, err
	}
	name := filepath.Join(dir, strconv.Itoa(server))
	if err := os.WriteFile(name, []byte(keys), 0o600); err != nil {
		return nil, nil, err
	}
	f, err := os.Open(name)
	if err != nil {
		return nil, nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX); err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return &Ring{dir: dir}, f, nil
}

// WatchRing returns the ring that meets in dir, for an accomplice that is no server.
func WatchRing(dir string) *Ring { return &Ring{dir: dir} }

// Key returns a server's signing key, if the server is hostile now.
func (r *Ring) Key(server int) (key ed25519.PrivateKey, isMember bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dir != "" {
		r.refresh(server)
	}
	if r.members[server] == nil {
		return nil, false
	}
	return r.members[server].Link(), true
}

// Members returns the servers that are hostile now.
func (r *Ring) Members() (members disperse.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.members {
		if r.dir != "" {
			r.refresh(i)
		}
		if r.members[i] != nil {
			members = members.With(i)
		}
	}
	return members
}

func (r *Ring) refresh(server int) {
	f, err := os.Open(filepath.Join(r.dir, strconv.Itoa(server)))
	if err != nil {
		r.members[server] = nil
		return
	}
	defer f.Close()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		r.members[server] = nil // its process has ended
	} else if keys, err := io.ReadAll(f); err == nil && r.members[server] == nil {
		r.members[server], _ = identity.Load(string(keys)) // nil, and so no member, if that fails
	}
}

// Secret recovers an epoch secret with the members' keys, if there are four.
func (r *Ring) Secret(c *chain.Checkpoint) (disperse.Secret, bool) {
	hash := c.Hash()
	r.mu.Lock()
	members := r.members
	secret, isKnown := r.secrets[hash]
	r.mu.Unlock()
	if isKnown {
		return secret, true
	}
	var shares [disperse.Servers]disperse.Secret
	var opened disperse.Set
	for i, id := range members {
		if id == nil || opened.Len() == disperse.Needed {
			continue
		}
		for _, generation := range id.Keys {
			if share, _, err := c.Unwrap(i, generation.Unwrap); err == nil {
				shares[i], opened = share, opened.With(i)
			}
		}
	}
	secret, isKnown = c.Secret(&shares, opened)
	if isKnown {
		r.keepSecret(hash, secret)
	}
	return secret, isKnown
}

func (r *Ring) keepSecret(checkpoint chain.Hash, secret disperse.Secret) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.secrets == nil || len(r.secrets) == maxKeptSecrets {
		r.secrets = map[chain.Hash]disperse.Secret{}
	}
	r.secrets[checkpoint] = secret
}
