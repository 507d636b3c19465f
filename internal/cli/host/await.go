package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/shardwitness/shardwitness/emitter"
	"github.com/shardwitness/shardwitness/internal/host/batching"
	"github.com/shardwitness/shardwitness/internal/host/setup"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file keeps a service alive while its host has no life in which it may write. The inputs
// are closed meanwhile, so that senders keep their entries, and nothing is accepted that cannot be saved.

const (
	// enrollmentPoll is how often a waiting emitter looks for a new enrollment.
	enrollmentPoll = 250 * time.Millisecond
	// refusedRetry is how often it tries the old one again. A disk may have been mounted, or a cluster file published.
	refusedRetry = time.Minute
)

// emitWheneverEnrolled calls emit for one life after another, until that ends for any other reason.
func (o *emitOptions) emitWheneverEnrolled(ctx context.Context, log *slog.Logger, emit func() error) error {
	for {
		tried := o.installedEnrollment()
		id, err := setup.Load(o.identity)
		if err == nil {
			o.awaited.Store(nil)
			began := time.Now()
			err = emit()
			life := chain.Stream{Host: id.Enrollment.Host, Life: id.Enrollment.Life}
			o.account.noteLife(life, err, o.spoolFolder()) // before 'setup host' learns of an end, and sets the spool aside
			o.noteEnd(log, err)
			if o.account.unsaved[life] > 0 {
				o.noteUnsaved(began)
			}
		}
		if !endsLife(err) && !isAwaited(err) {
			return err
		}
		err = fmt.Errorf("nothing is recorded until 'shardwitness setup host' installs an enrollment: %w", err)
		o.awaited.Store(&err)
		log.Error("waiting for an enrollment", "reason", err)
		daemon.SdNotify(false, daemon.SdNotifyReady) // or the machine's start would wait too
		daemon.SdNotify(false, "STATUS=Waiting for an enrollment")
		if !o.awaitOtherEnrollment(ctx, tried) {
			o.account.noteStopWhileWaiting(err, o.identity, o.spoolFolder())
			return nil
		}
	}
}

// checkNumberIsOwn comes before any input is read. A life whose number other keys have used can save nothing (R2),
// and that may have happened since it was set up. Whatever else may be wrong is for the emitter to find.
func (o *emitOptions) checkNumberIsOwn(ctx context.Context) error {
	id, idErr := setup.Load(o.identity)
	cluster, clusterErr := identity.LoadCluster(o.emitter.ClusterFile)
	if idErr != nil || clusterErr != nil {
		return nil
	}
	err := setup.CheckCanSave(ctx, cluster, id)
	if !errors.Is(err, setup.ErrNumberTaken) {
		return nil
	}
	return fmt.Errorf("%w. No input was read. Have the authority 'recall' its lives, %w", err, batching.ErrNeedsNewLife)
}

// endsLife reports whether an emitter's error means that only new keys help.
func endsLife(err error) bool {
	isDamage := errors.Is(err, setup.ErrDamaged) || errors.Is(err, identity.ErrTreeDamaged)
	return isDamage || errors.Is(err, emitter.ErrRival) || errors.Is(err, batching.ErrNeedsNewLife)
}

// isAwaited reports whether an error may pass without new keys.
func isAwaited(err error) bool {
	hasNone := errors.Is(err, setup.ErrNoKeys) || errors.Is(err, setup.ErrNotEnrolled)
	doesNotVerify := errors.Is(err, trust.ErrForeign) || errors.Is(err, trust.ErrUnknownRegistrar)
	return hasNone || doesNotVerify || errors.Is(err, emitter.ErrDenied)
}

// noteEnd leaves word for 'setup host', if err ends the life.
func (o *emitOptions) noteEnd(log *slog.Logger, err error) {
	if !endsLife(err) {
		return
	}
	if _, err := setup.NoteEnd(o.identity, o.emitter.Spool, err.Error()); err != nil {
		log.Warn("cannot note that this life has ended, so 'shardwitness setup host' will need --new-keys", "error", err)
	}
}

// installedEnrollment returns nothing if there is none to be read.
func (o *emitOptions) installedEnrollment() []byte {
	file, _ := os.ReadFile(filepath.Join(o.identity, identity.CredentialFile))
	return file
}

// awaitOtherEnrollment returns when it is worth trying again, or else with false when ctx ends.
func (o *emitOptions) awaitOtherEnrollment(ctx context.Context, tried []byte) bool {
	for range refusedRetry / enrollmentPoll {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(enrollmentPoll):
		}
		if !bytes.Equal(o.installedEnrollment(), tried) {
			break
		}
	}
	return true
}
