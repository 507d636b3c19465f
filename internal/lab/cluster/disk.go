package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Wipe kills servers and empties their disks. Their keys stay.
func (c *Cluster) Wipe(servers ...int) error {
	return each(servers, func(n int) error {
		if err := c.stop(n); err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(c.Data(n)), os.Mkdir(c.Data(n), 0o700))
	})
}

// Snapshot copies the disk of server n, which must be paused or stopped, under a name.
func (c *Cluster) Snapshot(n int, name string) error {
	return os.CopyFS(c.serverPath(n, "snapshot-"+name), os.DirFS(c.Data(n)))
}

// Rollback kills server n and puts a snapshot in place of its disk.
func (c *Cluster) Rollback(n int, name string) error {
	if err := c.stop(n); err != nil {
		return err
	}
	if err := os.RemoveAll(c.Data(n)); err != nil {
		return err
	}
	snapshot := c.serverPath(n, "snapshot-"+name)
	return errors.Join(os.Chmod(snapshot, 0o700), os.Rename(snapshot, c.Data(n)))
}

// DiskUsage returns the bytes of disk that everything under dir takes, as du
// counts them: blocks that were reserved and not yet filled are included.
func DiskUsage(dir string) (int64, error) {
	var total int64
	err := walk(dir, func(_ string, d fs.DirEntry) error {
		info, err := d.Info()
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	})
	return total, err
}

// Search returns the files under dir that contain text.
func Search(dir string, text []byte) (found []string, err error) {
	if len(text) == 0 {
		return nil, errors.New("nothing to search for")
	}
	buffer := make([]byte, len(text)+1<<20)
	err = walk(dir, func(name string, d fs.DirEntry) error {
		if !d.Type().IsRegular() {
			return nil
		}
		has, err := contains(name, text, buffer)
		if has {
			found = append(found, name)
		}
		return err
	})
	return found, err
}

func contains(name string, text, buffer []byte) (bool, error) {
	f, err := os.Open(name)
	if err != nil {
		return false, err
	}
	defer f.Close()
	for at := int64(0); ; at += int64(len(buffer) - len(text)) {
		n, err := f.ReadAt(buffer, at)
		switch {
		case bytes.Contains(buffer[:n], text):
			return true, nil
		case err == io.EOF:
			return false, nil
		case err != nil:
			return false, err
		}
	}
}

// walk passes over the files that a running server removes meanwhile.
func walk(dir string, visit func(string, fs.DirEntry) error) error {
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("no data folder: %w", err)
	}
	return filepath.WalkDir(dir, func(name string, d fs.DirEntry, err error) error {
		if err == nil {
			err = visit(name, d)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
