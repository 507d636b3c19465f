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

// checkAndKeep refuses a new enrollment of keys that an order may have ended, and otherwise keeps a copy.
//
// The request shows that the keys are newer than each revocation, whatever this folder has lost. An
// order of 'stop' is in no cluster file, so only a copy can show that it has ended them.
func (c copies) checkAndKeep(cluster *trust.Cluster, request identity.Request, e *trust.Enrollment, lives []*life) error {
	isKept, err := c.check(cluster, e, lives)
	if err != nil {
		return err
	}
	if revoked := cluster.LastRevoked(e.LifeName()); request.AfterVersion < revoked {
		return fmt.Errorf("these keys may be from before its revocation: give the host version %d of the cluster file or a later one, "+
			"and then make new keys with 'shardwitness setup host --new-keys'", revoked)
	}
	if !isKept {
		c.keep(e)
	}
	return nil
}

// check refuses a new enrollment if an order has ended an earlier one of the same keys.
func (c copies) check(cluster *trust.Cluster, e *trust.Enrollment, lives []*life) (isKept bool, err error) {
	if c.dir == "" {
		return false, nil
	}
	earlier, err := c.read(e.Link)
	if err != nil || earlier == nil {
		return false, err
	}
	if isEnded(cluster, earlier, lives) {
		return false, fmt.Errorf("these keys were signed for life %d, which was then revoked or stopped: make new ones with 'shardwitness setup host --new-keys'. "+
			"If the host has never installed its enrollment, remove its %s first", earlier.Life, identity.KeysFile)
	}
	return earlier.Digest() == e.Digest(), nil
}

func (c copies) keep(e *trust.Enrollment) {
	if c.dir == "" {
		return
	}
	if err := c.write(e); err != nil {
		c.onFail(err)
	}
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
