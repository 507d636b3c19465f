// Package authority keeps the offline authority's folder: its key, the current
// cluster file, and a register of every enrollment and grant.
//
// Each operation locks the folder, and has made its change durable before it
// returns what it signed. So a crash never leads to two cluster files with one
// version, nor to two hosts with one life. Restoring the folder from a backup
// can lead to the first, and restored.go keeps it from leading to the second.
package authority

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The files that an authority's folder has besides those of an identity.
const (
	ClusterFile  = "cluster.json"
	RegisterFile = "register.jsonl"
)

// An Authority signs for one cluster, which bears its name.
type Authority struct {
	dir  string
	name string
	key  ed25519.PrivateKey
	fs   durable.FS
}

// Create makes a new authority in dir. It never replaces keys.
func Create(dir, name string) (*Authority, error) {
	if _, _, err := identity.Create(dir, identity.Authority, name); err != nil {
		return nil, err
	}
	return Open(dir)
}

// Open loads the authority in dir, whose key has no passphrase.
func Open(dir string) (*Authority, error) {
	id, err := identity.Load(dir)
	if err != nil {
		return nil, err
	}
	return Of(id)
}

// Of returns the authority of an identity that is loaded already.
func Of(id *identity.Identity) (*Authority, error) {
	if err := id.Expect(identity.Authority); err != nil {
		return nil, err
	}
	return &Authority{dir: id.Dir, name: id.Name, key: id.Link(), fs: durable.OS}, nil
}

// ClusterPath returns where the current cluster file is kept.
func (a *Authority) ClusterPath() string { return filepath.Join(a.dir, ClusterFile) }

// Cluster returns the current cluster file.
func (a *Authority) Cluster() (*trust.Cluster, error) {
	b, err := durable.ReadFile(a.fs, a.ClusterPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no cluster file yet: run 'shardwitness init' first", a.dir)
	} else if err != nil {
		return nil, err
	}
	c, err := trust.ParseCluster(identity.PlainClusterFile(b))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", a.ClusterPath(), err)
	}
	if c.Authority != trust.PublicKey(a.key) {
		return nil, fmt.Errorf("%s was signed by another authority: restore the folder from its backup", a.ClusterPath())
	}
	return c, nil
}

// locked runs f on the current cluster file, alone in the folder.
func (a *Authority) locked(f func(*trust.Cluster) error) error {
	lock, err := a.fs.Lock(a.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	// An earlier call may have died before its last step, and f may repeat its result.
	if err := a.fs.SyncDir(a.dir); err != nil {
		return err
	}
	c, err := a.Cluster()
	if err != nil {
		return err
	}
	if err := a.outdateInterruptedStanding(); err != nil {
		return err
	}
	return f(c)
}

func checkRequest(r identity.Request, role identity.Role) error {
	var none trust.Key
	if err := trust.CheckName(r.Name); err != nil {
		return err
	}
	if r.Role != role {
		return fmt.Errorf("the request of %s has the role %q, and this needs %q", r.Name, r.Role, role)
	}
	if r.Link == none || (r.Root == none) == (role == identity.Host) || (r.Unwrap == none) == (role == identity.Server) {
		return fmt.Errorf("the request of %s does not have the keys of a %s: copy its %s again", r.Name, role, identity.RequestFile)
	}
	return nil
}
