package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/shardwitness/shardwitness/internal/identity"
)

// handToOwner gives a host's identity to the user who owns the folder above it, if root has just written to it.
//
// systemd hands the emitter's folder to its user only at the first start. What root puts there later would
// be unreadable to the emitter: keys after a start that came too early, a new life's keys, or a renewal.
// That user may be hostile, so only the files of an identity are handed over, and no link leads out of that folder.
func handToOwner(dir string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	above, err := os.OpenRoot(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer above.Close()
	info, err := above.Stat(".")
	if err != nil {
		return err
	}
	owner, isKnown := info.Sys().(*syscall.Stat_t)
	if !isKnown || owner.Uid == 0 {
		return nil
	}

	folder, err := above.OpenRoot(filepath.Base(dir))
	if err != nil {
		return err
	}
	defer folder.Close()
	for _, name := range []string{identity.KeysFile, identity.TreeFile, identity.RequestFile, identity.CredentialFile, "."} {
		err := folder.Lchown(name, int(owner.Uid), int(owner.Gid))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("handing %s to its owner: %w", dir, err)
		}
	}
	return nil
}
