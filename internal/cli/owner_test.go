package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
)

// systemd has handed the emitter's folder to its user, and root then enrolls the host.
func TestWhatRootAddsToAnEmittersFolderBelongsToItsUser(t *testing.T) {
	const user = 61234
	state := t.TempDir()
	if err := os.Chown(state, user, user); err != nil {
		t.Skipf("only root can give files away: %v", err)
	}
	c, err := cluster.Create(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	dir, out := filepath.Join(state, "identity"), t.TempDir()
	for _, args := range [][]string{
		{"keygen", "host", "web-1", "--identity", dir},
		{"enroll", "--authority", c.Authority(), "--out", out, filepath.Join(dir, identity.RequestFile)},
		{"install", "--cluster", c.File(), "--identity", dir, filepath.Join(out, "web-1.pem")},
	} {
		var messages strings.Builder
		if exit := Run(t.Context(), args, nil, io.Discard, &messages); exit != 0 {
			t.Fatalf("%v: exit %d\n%s", args, exit, &messages)
		}
	}
	for _, name := range []string{".", identity.KeysFile, identity.TreeFile, identity.CredentialFile} {
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		if owner := info.Sys().(*syscall.Stat_t).Uid; owner != user {
			t.Errorf("%s belongs to user %d", name, owner)
		}
	}
}
