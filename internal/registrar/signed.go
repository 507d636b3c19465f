package registrar

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps a copy of each new enrollment, since no server knows a life's keys before it has written (R49).
//
// An order revokes such a life, but its old request looks like a new host's. The invariant is that the registrar never
// signs keys again once an order has ended what it had signed for them. A copy can only cause a refusal, so a folder
// that is lost or old leads to no wrong number.

// signedFolder is in the registrar's identity folder. Each file has one enrollment, and is named after its link key.
const signedFolder = "signed"

// copies has no folder in a registrar that keeps none.
type copies struct {
	disk   durable.FS
	dir    string
	onFail func(error)
}

// KeepCopiesIn comes before all other calls. If a copy cannot be written, as in a folder that is read-only, the
// registrar calls onFail and still enrolls the host, which could otherwise save nothing.
func (r *Registrar) KeepCopiesIn(disk durable.FS, identityDir string, onFail func(error)) {
	r.copies = copies{disk: disk, dir: filepath.Join(identityDir, signedFolder), onFail: onFail}
}

// checkAndKeep refuses a new enrollment if an order has ended an earlier one of the same keys, and otherwise keeps a copy.
func (c copies) checkAndKeep(cluster *trust.Cluster, e *trust.Enrollment, lives []*life) error {
	if c.dir == "" {
		return nil
	}
	earlier, err := c.read(e.Link)
	if err != nil {
		return err
	}
	if earlier != nil && isEnded(cluster, earlier, lives) {
		return fmt.Errorf("these keys were signed for life %d, which was then revoked or stopped: make new ones with 'shardwitness setup host --new-keys'. "+
			"If the host has never installed its enrollment, remove its %s first", earlier.Life, identity.KeysFile)
	}
	if earlier != nil && earlier.Digest() == e.Digest() {
		return nil
	}
	if err := c.write(e); err != nil {
		c.onFail(err)
	}
	return nil
}

func isEnded(cluster *trust.Cluster, e *trust.Enrollment, lives []*life) bool {
	isClosed := func(l *life) bool { return l.order != nil && trust.LifeName(l.stream) == e.LifeName() }
	return e.IsRevoked(cluster) || slices.ContainsFunc(lives, isClosed)
}

func (c copies) fileOf(link trust.Key) string { return filepath.Join(c.dir, link.String()+".pem") }

// read returns nil for keys that were never signed here.
func (c copies) read(link trust.Key) (*trust.Enrollment, error) {
	name := c.fileOf(link)
	file, err := durable.ReadFile(c.disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("cannot tell whether these keys were signed before: %w", err)
	}
	enrollments, err := identity.DecodeEnrollments(file)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: remove it if the host has not been revoked or stopped since it made these keys", name)
	}
	return enrollments[0], nil
}

func (c copies) write(e *trust.Enrollment) error {
	if err := c.disk.MkdirAll(c.dir); err != nil {
		return err
	}
	return durable.WriteFile(c.disk, c.fileOf(e.Link), identity.EncodeEnrollment(e))
}

// forget is for a life that has begun, whose keys the servers know for good. So the folder does not grow as hosts come and go.
func (c copies) forget(e *trust.Enrollment) {
	if c.dir != "" {
		c.disk.Remove(c.fileOf(e.Link)) // a copy that stays takes only room
	}
}
