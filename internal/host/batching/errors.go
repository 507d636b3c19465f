package batching

import (
	"errors"
	"fmt"
)

// Why an entry is not accepted, or not saved.
var (
	ErrBackpressure = errors.New("the spool or its disk is full, or the host is over its allowance: try again later")
	ErrTooLarge     = errors.New("an entry may have at most 1 MiB: split it")
	ErrClosed       = errors.New("the emitter is closed")
	ErrUnsaved      = errors.New("not everything is saved yet: the spool keeps it for the next start")
	ErrDenied       = errors.New("the servers refuse this identity")
	ErrExpired      = errors.New("the entry's epoch has expired by order of the authority, before all of it was known to be saved")
	ErrWeaklyStored = errors.New("the entry is stored but not saved: it is sealed to keys that four servers have lost")
	ErrNotAllSaved  = errors.New("some earlier entries can never be saved, since they have expired or are weakly stored: keep their source")
	ErrRival        = errors.New("something else has written with this host's keys")
)

var (
	errNoEntry   = errors.New("this mark stands for no entry: check the error that Append has returned with it")
	errOtherHost = errors.New("this mark is of another host or life: call Wait on the host that has returned it")
	errOtherRun  = errors.New("this mark is of another run, and its entry was not in the spool when this one began")
)

// A LostError says that entries were taken and could not be written to the
// spool after all. That takes a disk which fails, or a file system which cannot set room aside.
type LostError struct {
	Entries uint64
	failure error // of the emitter, if it has failed
}

// Unwrap returns why the emitter has failed, if it has.
func (e *LostError) Unwrap() error { return e.failure }

func (e *LostError) Error() string {
	if e.failure != nil {
		return fmt.Sprintf("the last %d entries are refused after all, and lost unless their source has them, since the spool could not take them: %v", e.Entries, e.failure)
	}
	return fmt.Sprintf("the last %d entries are refused after all, and lost unless their source has them: the spool's disk is full, and did not keep the room that was set aside for them. Put the spool on ext4 or XFS", e.Entries)
}

// ErrNeedsNewLife is the advice that ends each error after which a life cannot go on.
var ErrNeedsNewLife = errors.New("make new keys with 'shardwitness setup host', and enroll them as the host's next life")
