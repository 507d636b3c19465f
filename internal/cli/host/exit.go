package host

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/host/spool"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/machine"
	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/seal"
)

// Exit code 0 is a confirmation: on the strength of it, a script deletes its input and an
// investigator revokes the host. So however a run ends, only account.exit decides the code.

// The codes besides 0, 1 and 2.
const (
	exitLinesRefused = 65 // EX_DATAERR: all else is saved, but standard input had lines that cannot be entries
	exitInputUnread  = 74 // EX_IOERR: all that was accepted is saved, but an input had more
	exitNotSaved     = 75 // EX_TEMPFAIL: nothing accepted is lost, and a later start can save it
)

// An account has all that speaks against exit code 0. With --await-enrollment, it covers several emitters in turn.
type account struct {
	// Of the inputs.
	unfitLines  int
	stdinUnread bool
	filesUnread bool

	// Of the emitters.
	lost         error // about accepted entries that never reached the spool
	givenUp      uint64
	weaklyStored uint64

	// Of the spool. An emitter that closes without an error vouches for its own stream, so these
	// are needed only by a run that outlives its emitter.
	unsaved map[chain.Stream]uint64 // entries; a stream stays here when its spool is set aside
	doubt   error                   // why the spool does not show a clean stop that is saved
	awaited error                   // why the run was waiting for an enrollment when it was stopped
}

// noteLife takes the result of one emitter, which has closed or could not be opened.
func (a *account) noteLife(life chain.Stream, result error, spoolFolder string) {
	if result == nil {
		delete(a.unsaved, life)
		return
	}
	found, _ := spool.Inspect(durable.OS, spoolFolder) // of a damaged spool, this has what precedes the damage
	stream := found.Streams[life]
	if stream == nil {
		return
	}
	if a.unsaved == nil {
		a.unsaved = map[chain.Stream]uint64{}
	}
	a.unsaved[life] = stream.Last.Tip.NextSeq - stream.Saved.Tip.NextSeq
}

// noteStopWhileWaiting asks the spool, since no emitter is there to vouch for it.
func (a *account) noteStopWhileWaiting(reason error, identityFolder, spoolFolder string) {
	a.awaited = reason
	found, err := spool.Inspect(durable.OS, spoolFolder)
	if err != nil {
		a.doubt = err
		return
	}
	var lastEpoch uint32
	for name, stream := range found.Streams {
		lastEpoch = max(lastEpoch, stream.Last.Epoch)
		hasWritten := stream.Last.Epoch > 0
		hasSavedItsStop := len(stream.Unsaved) == 0 && stream.Saved.End == chain.Stop
		if hasWritten && !hasSavedItsStop {
			a.doubt = fmt.Errorf("the end of %s is not saved", name)
			return
		}
	}
	a.doubt = checkNoLaterEpoch(identityFolder, lastEpoch)
}

// checkNoLaterEpoch asks the key file, which tells a spool that is away from one that was never written.
func checkNoLaterEpoch(identityFolder string, lastEpoch uint32) error {
	lock, err := machine.Real{}.LockFile(filepath.Join(identityFolder, identity.TreeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	tree, err := identity.LoadTree(durable.OS, identityFolder)
	if err != nil {
		return err
	}
	next := tree.Next()
	*tree = seal.Tree{}
	if next > lastEpoch+1 {
		return errors.New("the host has written more than its spool knows of")
	}
	return nil
}

// exit returns the error that gives the exit code. failure is what ended the run, unless
// that was a signal or the end of its inputs.
func (a *account) exit(failure error) error {
	if a.lost != nil {
		return a.lost
	}
	if failure != nil {
		return failure
	}
	if a.givenUp > 0 {
		return fmt.Errorf("%d entries of the spool have expired, and are not known to have been saved: all others are saved", a.givenUp)
	}
	if a.weaklyStored > 0 {
		return fmt.Errorf("%d entries are stored but not saved, since four servers have lost the keys to which they are sealed. "+
			"Keep their source, or export them with 'shardwitness rebuild' while all other servers are up: all other entries are saved", a.weaklyStored)
	}
	if err := a.unsavedInSpool(); err != nil {
		return err
	}
	if a.stdinUnread {
		return command.ExitError{Code: exitInputUnread, Err: errors.New(
			"standard input was not read to its end, so keep its source: the lines that were accepted are saved")}
	}
	if a.filesUnread {
		return command.ExitError{Code: exitInputUnread, Err: errors.New(
			"a file or a journal was not read as far as it went, so start the emitter again before you revoke or retire this host: what was accepted is saved")}
	}
	if a.unfitLines > 0 {
		return command.ExitError{Code: exitLinesRefused, Err: fmt.Errorf(
			"%d of the lines of standard input could not be entries and are not saved, so keep their source: all others are saved", a.unfitLines)}
	}
	return nil
}

func (a *account) unsavedInSpool() error {
	// The spool of such a life is missing, damaged or out of date, so its word counts for nothing.
	if endsLife(a.awaited) {
		return a.awaited
	}
	if a.awaited != nil && a.doubt != nil {
		return command.ExitError{Code: exitNotSaved, Err: fmt.Errorf("%w, and %w", a.doubt, a.awaited)}
	}
	for name, entries := range a.unsaved {
		if entries > 0 {
			return fmt.Errorf("%s has ended during this run, with %d entries that are not saved: keep its spool for 'shardwitness salvage'", name, entries)
		}
	}
	return nil
}
