package keys

import (
	"bytes"
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/identity"
)

func TestShowRefusesADamagedUnwrapKey(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keys")
	id, _, err := identity.Create(dir, identity.Server, "s0")
	if err != nil {
		t.Fatal(err)
	}
	if err := showIdentity(io.Discard, dir, new(command.Passphrase)); err != nil {
		t.Fatal(err)
	}

	key := id.Keys[0].Unwrap.Bytes()
	sound := base64.StdEncoding.AppendEncode(nil, key)
	key[9] ^= 4
	name := filepath.Join(dir, identity.KeysFile)
	file, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(name, bytes.Replace(file, sound, base64.StdEncoding.AppendEncode(nil, key), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if showIdentity(io.Discard, dir, new(command.Passphrase)) == nil {
		t.Error("one wrong bit has passed")
	}
}
