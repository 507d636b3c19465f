package authority

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/protocol/expiry"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file places and lifts legal holds (R33).
//
// Every host gets the cluster file, and so does whoever has taken one. All evidence carries it too.
// So a hold stands there under an alias, and a quiet hold does not stand there at all. Only the
// authority orders deletion, so it can keep a quiet hold by itself. For what it has signed already, see sealed_holds.go.

// HoldsFile has what the cluster file must not show of the holds.
const HoldsFile = "holds.json"

type holdNotes struct {
	Names  []string     `json:"names,omitempty"` // of the holds that were published; only messages need them
	Quiet  []trust.Hold `json:"quiet,omitempty"`
	Lifted []liftedHold `json:"lifted,omitempty"`
	// Purges are orders as they were before a hold or a join could suspend them, which takes their epoch out of the cluster file.
	Purges []trust.Purge `json:"purges,omitempty"`
}

// A Hold is a legal hold as the authority knows it, with the name that the operator gave it.
type Hold struct {
	trust.Hold
	Alias string // its name in the cluster file; empty if it is quiet
}

// IsQuiet reports whether only the authority knows of h.
func (h Hold) IsQuiet() bool { return h.Alias == "" }

// aliasOf returns the name under which a hold is published. It takes the authority's key to
// test a guess, and an authority that was restored from any backup arrives at the same one.
func (a *Authority) aliasOf(name string) string {
	mac := hmac.New(sha256.New, a.key.Seed())
	mac.Write([]byte("shardwitness/2 alias of a hold\x00" + name))
	return fmt.Sprintf("hold-%x", mac.Sum(nil)[:8])
}

// IsNamed reports whether Release would lift a hold for a name.
func (a *Authority) IsNamed(h Hold, name string) bool {
	return h.Name == name || !h.IsQuiet() && (h.Alias == name || h.Alias == a.aliasOf(name))
}

// Holds returns the holds of the cluster file, and then the quiet ones.
func (a *Authority) Holds() ([]Hold, error) {
	c, err := a.Cluster()
	if err != nil {
		return nil, err
	}
	return a.holdsBeside(c)
}

func (a *Authority) holdsBeside(c *trust.Cluster) ([]Hold, error) {
	notes, err := a.readHoldNotes()
	if err != nil {
		return nil, err
	}
	var holds []Hold
	for _, published := range c.Holds {
		hold := Hold{Hold: published, Alias: published.Name}
		for _, name := range notes.Names {
			if a.aliasOf(name) == hold.Alias {
				hold.Name = name
			}
		}
		holds = append(holds, hold)
	}
	for _, quiet := range notes.Quiet {
		holds = append(holds, Hold{Hold: quiet})
	}
	return holds, nil
}

// Hold places a legal hold in the cluster file. One name may be given to several. It takes the place of a quiet one with the same terms.
//
// It suspends the purges of its hosts, so that no file both holds a host and orders it erased.
// The authority cannot know whether the servers have those orders yet, or how far they have got.
func (a *Authority) Hold(h trust.Hold) (*trust.Cluster, error) {
	if err := h.Check(); err != nil {
		return nil, err
	}
	h.Since, h.Until = h.Since.UTC(), h.Until.UTC()
	published := h
	published.Name = a.aliasOf(h.Name)
	c, err := a.amendForBreach(a.outlastingAJoin(func(c *trust.Cluster) error {
		if err := a.notePurges(c.Purges); err != nil {
			return err
		}
		hasSuspended := suspendPurges(c, published)
		if !slices.Contains(c.Holds, published) {
			c.Holds = append(c.Holds, published)
		} else if !hasSuspended {
			return errUnchanged
		}
		return nil
	}))
	if err != nil {
		return nil, err
	}
	if err := a.tieReleases(); err != nil {
		return nil, err
	}
	// This comes second, so that a crash leaves both holds and not neither.
	if err := a.releaseSealed(func(quiet trust.Hold) bool { return quiet == h }); err != nil {
		return nil, err
	}
	return c, a.changeHoldNotes(func(notes *holdNotes) {
		notes.Quiet = slices.DeleteFunc(notes.Quiet, func(quiet trust.Hold) bool { return quiet == h })
		if !slices.Contains(notes.Names, h.Name) {
			notes.Names = append(notes.Names, h.Name)
		}
	})
}

// suspendPurges suspends the purges of the hosts that a hold covers, and reports whether any was in force.
func suspendPurges(next *trust.Cluster, h trust.Hold) (hasSuspended bool) {
	for i, order := range next.Purges {
		if h.Covers(order.Host) && order.FromEpoch != trust.Suspended {
			next.Purges[i].FromEpoch = trust.Suspended
			hasSuspended = true
		}
	}
	return hasSuspended
}

// notePurges comes before any of some orders is suspended. The caller holds the lock.
func (a *Authority) notePurges(orders []trust.Purge) error {
	notes, err := a.readHoldsFile()
	if err != nil {
		return err
	}
	noted := len(notes.Purges)
	for _, order := range orders {
		if order.FromEpoch < notes.firstPurged(order.Enrollment) {
			notes.Purges = append(notes.Purges, order)
		}
	}
	if len(notes.Purges) == noted {
		return nil
	}
	return a.writeHoldsFile(notes)
}

// firstPurged returns the lowest epoch that is noted for an enrollment, or trust.Suspended.
func (notes holdNotes) firstPurged(enrollment trust.Digest) uint32 {
	first := uint32(trust.Suspended)
	for _, order := range notes.Purges {
		if order.Enrollment == enrollment {
			first = min(first, order.FromEpoch)
		}
	}
	return first
}

// HoldQuietly places a legal hold that no cluster file shows. The authority then neither cuts nor purges its hosts.
// What it has signed before stands until the servers have the sealed hold that is returned.
func (a *Authority) HoldQuietly(h trust.Hold, now time.Time) (*expiry.SealedHold, error) {
	if err := h.Check(); err != nil {
		return nil, err
	}
	h.Since, h.Until = h.Since.UTC(), h.Until.UTC()
	if err := a.changeHoldNotes(func(notes *holdNotes) { notes.addQuiet(h) }); err != nil {
		return nil, err
	}
	sealed, err := a.sealAgainstSignedOrders(h, now)
	if err != nil {
		return nil, fmt.Errorf("the hold is placed, but does not stop what is signed already: %w", err)
	}
	return sealed, nil
}

func (notes *holdNotes) addQuiet(h trust.Hold) {
	if !slices.Contains(notes.Quiet, h) {
		notes.Quiet = append(notes.Quiet, h)
	}
}

// Release lifts every legal hold with the given name or alias, quiet or not. That shortens the
// cluster file, so it is not kept out of the last reserve.
func (a *Authority) Release(name string) (*trust.Cluster, error) {
	isMeant := func(h trust.Hold) bool { return h.Name == name || h.Name == a.aliasOf(name) }
	if err := a.noteLifted(isMeant); err != nil {
		return nil, err
	}
	c, err := a.amendForBreach(func(c *trust.Cluster) error {
		holds, err := a.holdsBeside(c)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(holds, func(h Hold) bool { return a.IsNamed(h, name) }) {
			return fmt.Errorf("there is no hold named %q: 'shardwitness show %s' lists them", name, a.dir)
		}
		if !slices.ContainsFunc(c.Holds, isMeant) {
			return errUnchanged
		}
		// This is for every quiet hold, or it would tell the servers which of them cover the released hosts.
		err = a.reviseAll(c, time.Now(), func(quiet openedHold) { quiet.sealed.Precede(c.Version) })
		c.Holds = slices.DeleteFunc(c.Holds, isMeant)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := a.releaseSealed(func(quiet trust.Hold) bool { return quiet.Name == name }); err != nil {
		return nil, err
	}
	return c, a.changeHoldNotes(func(notes *holdNotes) {
		notes.Quiet = slices.DeleteFunc(notes.Quiet, func(quiet trust.Hold) bool { return quiet.Name == name })
		notes.Names = slices.DeleteFunc(notes.Names, func(noted string) bool { return noted == name })
	})
}

// MayOverlap is false only if no host can be under both holds.
func MayOverlap(a, b trust.Hold) bool {
	areBothPatterns := strings.Contains(a.Hosts, "*") && strings.Contains(b.Hosts, "*")
	return areBothPatterns || a.Covers(b.Hosts) || b.Covers(a.Hosts)
}

// checkPurgesNothingQuietlyHeld is for files that are about to be taken in. Only a hold in the cluster file can suspend their purges (R34).
func (a *Authority) checkPurgesNothingQuietlyHeld(ours *trust.Cluster, known trust.Known) error {
	notes, err := a.readHoldNotes()
	if err != nil {
		return err
	}
	for _, order := range known.Purges() {
		own, isOwn := ours.PurgeOf(order.Enrollment)
		takesMore := order.FromEpoch != trust.Suspended && (!isOwn || order.FromEpoch < own.FromEpoch)
		if takesMore && notes.coversQuietly(order.Host) {
			return fmt.Errorf("one of the files purges life %d of %s, which a quiet hold covers: "+
				"place that hold again without --quiet, so that the join suspends the purge, or release it", order.Life, order.Host)
		}
	}
	return nil
}

// coversQuietly reports whether a quiet hold names a host. Its period makes no difference, since
// it is the servers that know where a period begins in a life, and they are not told of it.
func (notes holdNotes) coversQuietly(host string) bool {
	return slices.ContainsFunc(notes.Quiet, func(h trust.Hold) bool { return h.Covers(host) })
}

// readHoldNotes includes the quiet holds that only the servers had remembered.
func (a *Authority) readHoldNotes() (holdNotes, error) {
	notes, err := a.readHoldsFile()
	if err != nil {
		return holdNotes{}, err
	}
	opened, err := a.openSealed()
	for _, hold := range opened {
		notes.addQuiet(hold.terms)
	}
	return notes, err
}

func (a *Authority) readHoldsFile() (holdNotes, error) {
	name := filepath.Join(a.dir, HoldsFile)
	file, err := durable.ReadFile(a.fs, name)
	if errors.Is(err, fs.ErrNotExist) {
		return holdNotes{}, nil
	}
	if err != nil {
		return holdNotes{}, err
	}
	var notes holdNotes
	if err := json.Unmarshal(file, &notes); err != nil {
		return holdNotes{}, fmt.Errorf("%s is damaged, and may have a quiet hold: restore it from its backup", name)
	}
	return notes, nil
}

func (a *Authority) changeHoldNotes(change func(*holdNotes)) error {
	return a.locked(func(c *trust.Cluster) error {
		notes, err := a.readHoldNotes()
		if err != nil {
			return err
		}
		change(&notes)
		// A backup from before the first hold lacks this file, and so has no time of it to differ. Writing the
		// cluster file anew gives that backup away, even if it is put back by a tool that skips unchanged files.
		if err := a.replaceFile(ClusterFile, c.Marshal()); err != nil {
			return err
		}
		return a.writeHoldsFile(notes)
	})
}

func (a *Authority) writeHoldsFile(notes holdNotes) error {
	file, err := json.MarshalIndent(notes, "", "\t")
	if err != nil {
		return err
	}
	return a.replaceFile(HoldsFile, append(file, '\n'))
}
