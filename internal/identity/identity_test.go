package identity

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/lab/fuzz"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func create(t testing.TB, role Role) (*Identity, Request) {
	id, req, err := Create(filepath.Join(t.TempDir(), "id"), role, "name")
	if err != nil {
		t.Fatal(err)
	}
	return id, req
}

func enrollment(req Request, life uint32) []byte {
	return EncodeEnrollment(&trust.Enrollment{Host: req.Name, Life: life, Root: req.Root, Link: req.Link})
}

func TestKeysArePrivateAndNeverReplaced(t *testing.T) {
	id, req := create(t, Host)
	if _, _, err := Create(id.Dir, Host, "name"); err == nil {
		t.Fatal("keys were made over keys")
	}
	if again, err := Load(id.Dir); err != nil || trust.PublicKey(again.Link()) != req.Link {
		t.Fatalf("the key changed (%v)", err)
	}
	for _, name := range []string{".", KeysFile, TreeFile} {
		if info, err := os.Stat(filepath.Join(id.Dir, name)); err != nil || info.Mode()&0o077 != 0 {
			t.Errorf("%s is open to others (%v)", name, err)
		}
	}
}

func TestAServerKeepsItsRetiredKeys(t *testing.T) {
	id, first := create(t, Server)
	second, err := id.Rekey()
	if err != nil {
		t.Fatal(err)
	}
	id, err = Load(id.Dir)
	if err != nil || len(id.Keys) != 2 || first.Unwrap == second.Unwrap ||
		trust.Key(id.Keys[0].Unwrap.PublicKey().Bytes()) != first.Unwrap || trust.PublicKey(id.Link()) != second.Link {
		t.Fatalf("the generations are wrong (%v)", err)
	}
}

func TestOnlyItsOwnCredentialIsInstalled(t *testing.T) {
	id, req := create(t, Host)
	_, other := create(t, Host)
	grant := EncodeGrant(&trust.Grant{Holder: "name", Link: req.Link, NotAfter: time.Unix(2e9, 0)})
	if id.Install(enrollment(other, 1)) == nil || id.Install(grant) == nil || id.Expect(Host) == nil {
		t.Fatal("a credential for something else was taken")
	}
	if err := id.Install(slices.Concat(enrollment(other, 1), enrollment(req, 3))); err != nil {
		t.Fatal(err)
	}
	id, err := Load(id.Dir)
	if err != nil || id.Expect(Host) != nil || id.Expect(Server) == nil || id.Enrollment.Life != 3 {
		t.Fatalf("the credential did not stay (%v)", err)
	}
	if id.Install(enrollment(req, 4)) == nil {
		t.Fatal("one tree of keys was given a second life")
	}
}

func FuzzLoad(f *testing.F) {
	for _, role := range []Role{Host, Server} {
		id, req := create(f, role)
		keys, _ := os.ReadFile(filepath.Join(id.Dir, KeysFile))
		f.Add(keys, enrollment(req, 1))
	}
	dir := f.TempDir()
	fuzz.Run(f, func(t *testing.T, keys, credential []byte) {
		os.WriteFile(filepath.Join(dir, KeysFile), keys, 0o600)
		os.WriteFile(filepath.Join(dir, CredentialFile), credential, 0o600)
		if id, err := Load(dir); err == nil && id.Enrollment != nil && id.Enrollment.Link != trust.PublicKey(id.Link()) {
			t.Fatal("loaded another key's enrollment")
		}
	})
}

// An enrollment of format 1 is shorter.
func TestACredentialThatCannotBeReadIsNotCalledAnothers(t *testing.T) {
	id, req := create(t, Host)
	block, _ := pem.Decode(enrollment(req, 1))
	block.Bytes = block.Bytes[:len(block.Bytes)-8]
	shorter := pem.EncodeToMemory(block)
	if err := id.Adopt(shorter); err == nil || !strings.Contains(err.Error(), "format 1") {
		t.Errorf("on its own: %v", err)
	}
	if err := id.Adopt(slices.Concat(shorter, enrollment(req, 1))); err != nil {
		t.Errorf("beside one that fits: %v", err)
	}
}
