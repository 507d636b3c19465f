// Package identity keeps a machine's private keys in a folder. Keys are made
// where they are used: only a Request, which is public, goes to the authority.
package identity

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The files of an identity folder.
const (
	KeysFile       = "keys.json"       // private
	TreeFile       = "checkpoint-keys" // private; hosts only; rewritten every epoch
	RequestFile    = "request.json"    // public, for the authority
	CredentialFile = "credential.pem"  // public, from the authority
)

// A Role says what an identity is for.
type Role string

// The roles.
const (
	Authority    Role = "authority"
	Server       Role = "server"
	Relay        Role = "relay"
	Host         Role = "host"
	Investigator Role = "investigator"
)

// A Request is the public half of an identity.
type Request struct {
	Role   Role      `json:"role"`
	Name   string    `json:"name"`
	Link   trust.Key `json:"link"`
	Unwrap trust.Key `json:"unwrap,omitzero"` // servers
	Root   trust.Key `json:"root,omitzero"`   // hosts
	// FirstLink is the oldest key in the folder of a server that is re-keyed. It shows which server that is.
	FirstLink trust.Key `json:"first_link,omitzero"`
	// Made is when a server made its request, in seconds since 1970. The authority is offline, and its clock may be wrong.
	Made int64 `json:"made,omitzero"`
	// AfterVersion is that of a host's last revocation, if its cluster file had one when it made these keys (R49).
	AfterVersion uint32 `json:"after_version,omitzero"`
}

// An Identity is a loaded folder.
type Identity struct {
	Dir  string
	Role Role
	Name string
	// Keys has one generation, or more for a server that was re-keyed.
	Keys []Generation

	Enrollment *trust.Enrollment // of a host, once installed
	Grant      *trust.Grant      // of an investigator, once installed

	disk       durable.FS // the one that Dir is on
	passphrase string     // under which its keys are written, unless it is empty
}

// A Generation is one set of private keys.
type Generation struct {
	Sign   ed25519.PrivateKey
	Unwrap *ecdh.PrivateKey // servers only
}

type keysFile struct {
	Role Role    `json:"role"`
	Name string  `json:"name"`
	Keys []seeds `json:"keys"`
}

type seeds struct {
	Sign   []byte `json:"sign"`
	Unwrap []byte `json:"unwrap,omitempty"`
}

// Link returns the newest signing key, which is also the TLS key.
func (id *Identity) Link() ed25519.PrivateKey { return id.Keys[len(id.Keys)-1].Sign }

// Create makes new keys in dir and returns their public half. It never
// replaces keys that are already there.
func Create(dir string, role Role, name string) (*Identity, Request, error) {
	return CreateOn(durable.OS, dir, role, name)
}

// CreateHost is Create for a host that has a cluster file.
func CreateHost(dir, name string, cluster *trust.Cluster) (*Identity, Request, error) {
	id, request, err := Create(dir, Host, name)
	request.AfterVersion = AfterVersion(cluster, name)
	if err != nil || request.AfterVersion == 0 {
		return id, request, err
	}
	return id, request, id.writeJSON(RequestFile, request) // a crash before this leaves keys that a registrar refuses
}

// AfterVersion returns that field of a request that is made now. A host does not know which life is its next.
func AfterVersion(cluster *trust.Cluster, host string) uint32 {
	return cluster.LastRevoked(trust.LifeName{Host: host, Life: trust.MaxLives + 1})
}

// CreateOn is Create on the given disk.
func CreateOn(disk durable.FS, dir string, role Role, name string) (*Identity, Request, error) {
	return createWith(disk, dir, role, name, "")
}

// CreateAuthority is Create for an authority. Given a passphrase, it never writes the key in the clear.
func CreateAuthority(dir, name, passphrase string) (*Identity, Request, error) {
	return createWith(durable.OS, dir, Authority, name, passphrase)
}

func createWith(disk durable.FS, dir string, role Role, name, passphrase string) (*Identity, Request, error) {
	if err := errors.Join(trust.CheckName(name), disk.MkdirAll(dir)); err != nil {
		return nil, Request{}, err
	}
	if there, err := durable.Exists(disk, filepath.Join(dir, KeysFile)); err != nil {
		return nil, Request{}, err
	} else if there {
		return nil, Request{}, fmt.Errorf("%s already holds keys: choose an empty folder", dir)
	}
	id := &Identity{Dir: dir, Role: role, Name: name, disk: disk, passphrase: passphrase}
	var root trust.Key
	if role == Host {
		tree := seal.NewTree()
		root = tree.Root()
		if err := createTree(disk, dir, tree); err != nil {
			return nil, Request{}, err
		}
	}
	req, err := id.addGeneration(root)
	return id, req, err
}

// Request returns the request that was stored with id's newest keys.
func (id *Identity) Request() (Request, error) {
	name := filepath.Join(id.Dir, RequestFile)
	file, err := durable.ReadFile(id.disk, name)
	if err != nil {
		return Request{}, err
	}
	var request Request
	if json.Unmarshal(file, &request) != nil || request.Link != trust.PublicKey(id.Link()) {
		return Request{}, fmt.Errorf("%s is not the request for the keys beside it", name)
	}
	return request, nil
}

// Rekey gives a server a new generation of keys. The old ones stay, because
// stored key shares are wrapped to them.
func (id *Identity) Rekey() (Request, error) {
	if err := id.Expect(Server); err != nil {
		return Request{}, err
	}
	return id.addGeneration(trust.Key{})
}

// AddKeysOf gives a server the keys of another copy of its folder, such as a backup, and keeps its own. It returns how many were new.
// To copy one folder over the other would destroy the keys that only this one has.
func (id *Identity) AddKeysOf(other *Identity) (added int, err error) {
	if err := errors.Join(id.Expect(Server), other.Expect(Server)); err != nil {
		return 0, err
	}
	// The newest keys come last. A folder that has lost its request counts as the older.
	own, _ := id.Request()
	others, _ := other.Request()
	earlier, later := other.Keys, id.Keys
	isOtherNewer := !hasKeys(id.Keys, other.Link()) && (others.Made > own.Made || hasKeys(other.Keys, id.Link()))
	if isOtherNewer {
		earlier, later = later, earlier
	}
	isInLater := func(g Generation) bool { return hasKeys(later, g.Sign) }
	joined := append(slices.DeleteFunc(slices.Clone(earlier), isInLater), later...)
	added = len(joined) - len(id.Keys)
	id.Keys = joined
	if err := id.writeKeys(); err != nil || !isOtherNewer {
		return added, err
	}
	return added, id.writeJSON(RequestFile, others)
}

func hasKeys(generations []Generation, sign ed25519.PrivateKey) bool {
	return slices.ContainsFunc(generations, func(g Generation) bool { return g.Sign.Equal(sign) })
}

func (id *Identity) addGeneration(root trust.Key) (Request, error) {
	_, sign, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Request{}, err
	}
	g := Generation{Sign: sign}
	req := Request{Role: id.Role, Name: id.Name, Link: trust.PublicKey(sign), Root: root}
	if id.Role == Server {
		g.Unwrap, err = ecdh.X25519().GenerateKey(rand.Reader)
		if err != nil {
			return Request{}, err
		}
		req.Unwrap = trust.Key(g.Unwrap.PublicKey().Bytes())
		req.Made = time.Now().Unix()
	}
	if len(id.Keys) > 0 {
		req.FirstLink = trust.PublicKey(id.Keys[0].Sign)
	}
	id.Keys = append(id.Keys, g)
	if err := id.writeKeys(); err != nil {
		return Request{}, err
	}
	return req, id.writeJSON(RequestFile, req)
}

func (id *Identity) writeKeys() error {
	file := keysFile{Role: id.Role, Name: id.Name}
	for _, g := range id.Keys {
		s := seeds{Sign: g.Sign.Seed()}
		if g.Unwrap != nil {
			s.Unwrap = g.Unwrap.Bytes()
		}
		file.Keys = append(file.Keys, s)
	}
	text, err := json.Marshal(file)
	text = append(text, '\n')
	if err == nil && id.passphrase != "" {
		text, err = encryptKeys(text, id.passphrase)
	}
	if err != nil {
		return err
	}
	// A link may lead into a vault. To replace the link would leave the old file there as it was, and put the keys outside.
	name := filepath.Join(id.Dir, KeysFile)
	if target, err := filepath.EvalSymlinks(name); err == nil && id.disk == durable.OS {
		name = target
	}
	return durable.WriteFile(id.disk, name, text)
}

func (id *Identity) writeJSON(name string, v any) error {
	b, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return durable.WriteFile(id.disk, filepath.Join(id.Dir, name), append(b, '\n'))
}

// Load reads the identity in dir, with its credential if one is installed.
func Load(dir string) (*Identity, error) { return LoadFrom(durable.OS, dir) }

// LoadFrom is Load from the given disk.
func LoadFrom(disk durable.FS, dir string) (*Identity, error) { return load(disk, dir, nil) }

// Unlock is Load for a folder that may be an authority's. It asks for a passphrase only if the keys have one.
func Unlock(dir string, ask AskPassphrase) (*Identity, error) { return load(durable.OS, dir, ask) }

func load(disk durable.FS, dir string, ask AskPassphrase) (*Identity, error) {
	b, err := durable.ReadFile(disk, filepath.Join(dir, KeysFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no identity: make one with 'shardwitness keygen'", dir)
	} else if err != nil {
		return nil, err
	}
	if isEncrypted(b) {
		if b, err = decryptKeys(dir, b, ask); err != nil {
			return nil, err
		}
	}
	damaged := errKeysDamaged(dir)
	var file keysFile
	if json.Unmarshal(b, &file) != nil || len(file.Keys) == 0 {
		return nil, damaged
	}
	id := &Identity{Dir: dir, Role: file.Role, Name: file.Name, disk: disk}
	for _, s := range file.Keys {
		if len(s.Sign) != ed25519.SeedSize {
			return nil, damaged
		}
		g := Generation{Sign: ed25519.NewKeyFromSeed(s.Sign)}
		if id.Role == Server {
			g.Unwrap, err = ecdh.X25519().NewPrivateKey(s.Unwrap)
			if err != nil {
				return nil, damaged
			}
		}
		id.Keys = append(id.Keys, g)
	}
	b, err = durable.ReadFile(disk, filepath.Join(dir, CredentialFile))
	if errors.Is(err, fs.ErrNotExist) {
		return id, nil
	} else if err != nil {
		return nil, err
	}
	return id, id.Adopt(b)
}

func errKeysDamaged(dir string) error {
	return fmt.Errorf("%s is damaged: restore it from its backup", filepath.Join(dir, KeysFile))
}

// Expect checks that id has the given role and the credential that goes with it.
func (id *Identity) Expect(role Role) error {
	switch {
	case id.Role != role:
		return fmt.Errorf("%s holds the identity of %s %q, but this needs the role %q", id.Dir, id.Role, id.Name, role)
	case role == Host && id.Enrollment == nil, role == Investigator && id.Grant == nil:
		return fmt.Errorf("%s has no credential: take its %s to the authority, and run 'shardwitness install' on the answer", id.Dir, RequestFile)
	}
	return nil
}

const (
	enrollmentPEM = "SHARDWITNESS ENROLLMENT"
	grantPEM      = "SHARDWITNESS GRANT"
)

// EncodeEnrollment returns e as a credential file.
func EncodeEnrollment(e *trust.Enrollment) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: enrollmentPEM, Bytes: e.Append(nil)})
}

// DecodeEnrollments reads a file of one or more enrollments. It checks no signature.
func DecodeEnrollments(file []byte) ([]*trust.Enrollment, error) {
	var all []*trust.Enrollment
	for block, rest := pem.Decode(plainPEM(file)); block != nil; block, rest = pem.Decode(rest) {
		e := new(trust.Enrollment)
		r := codec.NewReader(block.Bytes)
		e.Read(r)
		if block.Type != enrollmentPEM || r.Done() != nil {
			return nil, fmt.Errorf("item %d is not an enrollment", len(all)+1)
		}
		all = append(all, e)
	}
	if len(all) == 0 {
		return nil, errors.New("it holds no enrollment")
	}
	// The decoder passes over a block that it cannot read.
	if begun := bytes.Count(file, []byte("-----BEGIN ")); begun != len(all) {
		return nil, fmt.Errorf("only %d of its %d enrollments can be read: it is damaged or was cut short", len(all), begun)
	}
	return all, nil
}

// LoadEnrollment reads the enrollment that is installed in dir, and no private key.
// It checks no signature.
func LoadEnrollment(disk durable.FS, dir string) (*trust.Enrollment, error) {
	file, err := durable.ReadFile(disk, filepath.Join(dir, CredentialFile))
	if err != nil {
		return nil, err
	}
	enrollments, err := DecodeEnrollments(file)
	if err != nil {
		return nil, err
	}
	return enrollments[len(enrollments)-1], nil
}

// EncodeGrant returns g as a credential file.
func EncodeGrant(g *trust.Grant) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: grantPEM, Bytes: g.Append(nil)})
}

// Install stores the credential that the authority made for id's keys. The
// input may hold many; the last that fits is taken, but never in place of its own renewal.
func (id *Identity) Install(credentials []byte) error {
	if err := id.Adopt(credentials); err != nil {
		return err
	}
	var own []byte
	if id.Role == Host {
		own = EncodeEnrollment(id.Enrollment)
	} else {
		own = EncodeGrant(id.Grant)
	}
	return durable.WriteFile(id.disk, filepath.Join(id.Dir, CredentialFile), own)
}

// Adopt is Install in memory only, so that a credential can be checked first.
func (id *Identity) Adopt(credentials []byte) error {
	link, found, isAnyUnreadable := trust.PublicKey(id.Link()), false, false
	block, rest := pem.Decode(plainPEM(credentials))
	if block == nil {
		return fmt.Errorf("the credential for %s cannot be read: it is empty, damaged, or another kind of file", id.Dir)
	}
	for ; block != nil; block, rest = pem.Decode(rest) {
		r := codec.NewReader(block.Bytes)
		switch {
		case block.Type == enrollmentPEM && id.Role == Host:
			e := new(trust.Enrollment)
			e.Read(r)
			if r.Done() != nil {
				isAnyUnreadable = true
				continue
			}
			if e.Link != link {
				continue
			}
			if id.Enrollment != nil && (id.Enrollment.Life != e.Life || id.Enrollment.Host != e.Host) {
				return fmt.Errorf("the keys in %s already belong to life %d of %s: a new life needs new keys", id.Dir, id.Enrollment.Life, id.Enrollment.Host)
			}
			found = true
			// A registrar that is asked twice may sign other terms, and checkpoints under the two would be rivals (R49).
			isRival := id.Enrollment != nil && (id.Enrollment.IsRegistrars() || e.IsRegistrars()) && id.Enrollment.Digest() != e.Digest()
			// A life that has no end may still be given one.
			isOutdated := id.Enrollment != nil && !id.Enrollment.NotAfter.IsZero() && id.Enrollment.Renews(e)
			if !isRival && !isOutdated {
				id.Enrollment = e
			}
		case block.Type == grantPEM && id.Role == Investigator:
			g := new(trust.Grant)
			g.Read(r)
			if r.Done() == nil && g.Link == link {
				id.Grant, found = g, true
			}
		}
	}
	if !found && isAnyUnreadable {
		return fmt.Errorf("this release cannot read the credential for %s: it is damaged, or of format 1. "+
			"Leave a folder of format 1 to the earlier release, and make new keys in a new one", id.Dir)
	}
	if !found {
		return fmt.Errorf("the credential is not for the keys in %s: take its %s to the authority", id.Dir, RequestFile)
	}
	return nil
}

// LoadCluster reads and checks a cluster file.
func LoadCluster(name string) (*trust.Cluster, error) { return LoadClusterFrom(durable.OS, name) }

// LoadClusterFrom is LoadCluster from the given disk.
func LoadClusterFrom(disk durable.FS, name string) (*trust.Cluster, error) {
	b, err := durable.ReadFile(disk, name)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster file: %w", err)
	}
	c, err := trust.ParseCluster(PlainClusterFile(b))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return c, nil
}

// A ClusterWatch looks for a newer cluster file where the operator puts it. Servers, relays and hosts each have one.
type ClusterWatch struct {
	Disk durable.FS
	Name string
	Log  *slog.Logger

	lastProblem string
}

// Reread gives the file to adopt unless it is known already. It logs a problem only if that differs from the last.
func (w *ClusterWatch) Reread(known trust.Known, adopt func(*trust.Cluster)) {
	var cluster *trust.Cluster
	file, err := durable.ReadFile(w.Disk, w.Name)
	if err == nil {
		cluster, err = known.Parse(PlainClusterFile(file))
	}
	switch {
	case err == nil:
		w.lastProblem = ""
		adopt(cluster)
	case errors.Is(err, trust.ErrNotNewer):
		w.lastProblem = ""
	case err.Error() != w.lastProblem:
		w.lastProblem = err.Error()
		w.Log.Warn("ignoring the changed cluster file", "file", w.Name, "error", err)
	}
}

// WarnOfOtherBranch logs that a signed cluster file neither supersedes the one in force, nor is included in it (R34).
func WarnOfOtherBranch(log *slog.Logger, other, inForce *trust.Cluster) {
	log.Error("refusing a cluster file of another branch: was the authority restored from an old backup?",
		"version", other.Version, "digest", other.Digest().Short(),
		"version_in_force", inForce.Version, "digest_in_force", inForce.Digest().Short())
}
