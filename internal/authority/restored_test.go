package authority

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/knownbug"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// readFolder returns the authority's files by their paths.
func readFolder(t *testing.T, a *Authority) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range []string{ClusterFile, RegisterFile, StandingFile} {
		path := filepath.Join(a.dir, name)
		file, err := durable.ReadFile(a.fs, path)
		must(t, err)
		files[path] = file
	}
	return files
}

// backUp returns a function that copies the authority's files back, as they are now.
func backUp(t *testing.T, a *Authority) (restore func()) {
	files := readFolder(t, a)
	return func() {
		for path, file := range files {
			must(t, durable.WriteFile(a.fs, path, file))
		}
	}
}

func join(t *testing.T, a *Authority, theirs *trust.Cluster) *trust.Cluster {
	joined, err := a.TakeIn([]*trust.Cluster{theirs}, trust.ShortDigest{}, func([]Joining) error { return nil })
	must(t, err)
	return joined
}

// Each branch revokes the host. A life that began before the join would be revoked by it.
func TestARestoredAuthorityBeginsNoLifeBeforeItHasJoinedAndRecalled(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	known := hostRequest("db")
	lives(t, a, hostRequest("web"), known)
	restore := backUp(t, a)
	inForce, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	forgotten := newLife(t, a, "web")
	restore()

	// All else can be signed at once, and none of it makes the authority forget the restore.
	_, err = a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	_, err = a.Grant(identity.Request{Role: identity.Investigator, Name: "alice", Link: trust.Key{1}}, nil, time.Now())
	must(t, err)
	_, err = a.EnrollOn(Terms{Until: time.Now().Add(time.Hour)}, known)
	must(t, err)

	begin := func() error {
		_, _, err := a.EnrollEach(Terms{NewLives: []string{"web"}}, hostRequest("web"))
		return err
	}
	refused(t, begin(), "shardwitness join")
	restoreAgain := backUp(t, a)
	_, err = a.Recall(forgotten)
	must(t, err)
	refused(t, begin(), "shardwitness join")
	restoreAgain()
	joined := join(t, a, inForce)
	refused(t, begin(), "shardwitness recall")
	_, err = a.Recall(forgotten)
	must(t, err)

	next := newLife(t, a, "web")
	must(t, next.InForce(joined, time.Now()))
	if next.Life != 3 {
		t.Errorf("the next life is %d", next.Life)
	}
}

func TestAFolderThatIsRenamedIsNoCopy(t *testing.T) {
	a := newAuthority(t, durable.OS)
	newLife(t, a, "web")
	moved := filepath.Join(t.TempDir(), "authority")
	must(t, os.Rename(a.dir, moved))
	a, err := Open(moved)
	must(t, err)
	newLife(t, a, "web")
}

func TestNoCrashKeepsALaterRestoreFromBeingNoticed(t *testing.T) {
	request := hostRequest("web")
	eachCrash(t, func(a *Authority) error {
		_, err := a.Enroll(request)
		return err
	}, func(a *Authority) {
		backUp(t, a)()
		_, err := a.Enroll(hostRequest("db"))
		refused(t, err, "restored from a backup")
	})
}

// The first branch was never published, and turns up only after the authority has joined the servers' file and gone on.
// Its order may as well answer the theft of the current life, as the next test shows, so that life is revoked.
func TestALateJoinRevokesALifeThatEitherOrderMayMean(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	first := newLife(t, a, "web")
	inForce, err := a.Cluster()
	must(t, err)
	restore := backUp(t, a)
	stray, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	restore()

	join(t, a, inForce)
	_, err = a.Recall(first)
	must(t, err)
	_, err = a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	current := newLife(t, a, "web")
	joined := join(t, a, stray)
	refused(t, current.InForce(joined, time.Now()), "revoked")
	_, err = a.Recall(first, current)
	must(t, err)
	must(t, newLife(t, a, "web").InForce(joined, time.Now()))
}

// Two copies of the folder each revoke web, and one of them begins its next life. If the other's order came first,
// that life should stay. If it came last, it answers the theft of that life, which must not write again.
// The authority that joins them has the same bytes before it in both histories.
func TestAJoinCannotTellALateOrderFromAnEarlyOne(t *testing.T) {
	origin := newAuthority(t, faultfs.New())
	newLife(t, origin, "web")
	next := hostRequest("web")
	contents := func(a *Authority, name string) []byte {
		file, err := durable.ReadFile(a.fs, filepath.Join(a.dir, name))
		must(t, err)
		return file
	}
	copyOfOrigin := func() *Authority {
		a := *origin
		a.fs = faultfs.New()
		must(t, a.fs.MkdirAll(a.dir))
		for _, name := range []string{ClusterFile, RegisterFile} {
			must(t, durable.WriteFile(a.fs, filepath.Join(a.dir, name), contents(origin, name)))
		}
		must(t, a.ConfirmNothingMissed())
		return &a
	}
	revoke := func(a *Authority, seed uint64) *trust.Cluster {
		cryptotest.SetGlobalRandom(t, seed) // for the order's ID
		c, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
		must(t, err)
		return c
	}

	var seen [][]byte
	for _, isTheft := range []bool{false, true} {
		ours, other := copyOfOrigin(), copyOfOrigin()
		var stray *trust.Cluster
		if !isTheft {
			stray = revoke(other, 1)
		}
		revoke(ours, 2)
		current, err := ours.EnrollOn(Terms{NewLives: []string{"web"}}, next)
		must(t, err)
		if isTheft {
			stray = revoke(other, 1)
		}
		seen = append(seen, slices.Concat(contents(ours, ClusterFile), contents(ours, RegisterFile), current[0].Append(nil), stray.Marshal()))
		if isTheft {
			refused(t, current[0].InForce(join(t, ours, stray), time.Now()), "revoked")
		}
	}
	if !bytes.Equal(seen[0], seen[1]) {
		t.Error("the two histories can be told apart, so a join could now spare the life in the first")
	}
}

// Enrolling is repeated for the whole fleet whenever a host is added, and each host installs what it is given.
func TestARecalledRenewalIsNotTakenBack(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	known, forgotten := hostRequest("web"), hostRequest("db")
	soon := wholeSeconds(time.Now().Add(time.Hour))
	later := soon.AddDate(1, 0, 0)
	_, err := a.EnrollOn(Terms{Until: soon}, known)
	must(t, err)
	restore := backUp(t, a)
	first, err := a.EnrollOn(Terms{Until: soon}, known, forgotten)
	must(t, err)
	renewals, err := a.EnrollOn(Terms{Until: later}, known, forgotten)
	must(t, err)
	restore()

	forged := *renewals[0]
	forged.NotAfter = time.Time{}
	_, err = a.Recall(&forged)
	refused(t, err, "not signed")
	_, err = a.Recall(slices.Concat(first, renewals, first)...)
	must(t, err)
	repeated, err := a.Enroll(known, forgotten)
	must(t, err)
	for _, e := range repeated {
		if !e.NotAfter.Equal(later) {
			t.Errorf("%s was renewed until %s, and now ends at %s", e.Host, later, e.NotAfter)
		}
	}
}

// A tool such as rsync copies only the files that differ, and a revocation leaves the register as it is.
func TestARestoreOfTheClusterFileAloneIsNoticed(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	first := newLife(t, a, "web")
	backup, err := a.Cluster()
	must(t, err)
	inForce, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	must(t, durable.WriteFile(a.fs, a.ClusterPath(), backup.Marshal()))

	_, err = a.Retain(30)
	must(t, err)
	_, err = a.EnrollOn(Terms{NewLives: []string{"web"}}, hostRequest("web"))
	refused(t, err, "restored from a backup")
	joined := join(t, a, inForce)
	_, err = a.Recall(first)
	must(t, err)
	must(t, newLife(t, a, "web").InForce(joined, time.Now()))
}

// The guides back the folder up after each command, and a script does that even if the command was killed.
func TestABackupOfAnInterruptedCommandIsNoticed(t *testing.T) {
	commands := map[string]func(*Authority) error{
		"enroll": func(a *Authority) error { _, err := a.Enroll(hostRequest("web")); return err },
		"retain": func(a *Authority) error { _, err := a.Retain(30); return err },
	}
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			for step := 1; ; step++ {
				disk := faultfs.New()
				a := newAuthority(t, disk)
				disk.Fail(faultfs.Fault{Step: step, Halt: true})
				if command(a) == nil {
					return
				}
				disk.Fail(faultfs.Fault{})
				a.fs = disk.Kill()
				restore := backUp(t, a)
				newLife(t, a, "db") // the kill alone does not look like a restore
				restore()
				_, err := a.Enroll(hostRequest("db"))
				refused(t, err, "restored from a backup")
			}
		})
	}
}

// The way to give a file up also ends the need for a recall. So it is not advised while that is due, and names all that it gives up.
func TestNoRefusalAdvisesToGiveUpAFileBeforeTheRecall(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	restore := backUp(t, a)
	var branches []*trust.Cluster
	for _, days := range []uint32{30, 40, 50} {
		restore()
		branch, err := a.Retain(days)
		must(t, err)
		branches = append(branches, branch)
	}
	strays, inForce := branches[:2], branches[2]
	must(t, a.ConfirmNothingMissed())
	forgotten := newLife(t, a, "web")
	restore()

	join(t, a, inForce)
	_, err := a.TakeIn(strays, trust.ShortDigest{}, func([]Joining) error { return errors.New("declined") })
	refused(t, err, "declined")
	_, err = a.Enroll(hostRequest("db"))
	if !errors.Is(err, errNeedsRecall) {
		t.Errorf("before the recall, the refusal is: %v", err)
	}

	_, err = a.Recall(forgotten)
	must(t, err)
	_, err = a.Enroll(hostRequest("db"))
	for _, stray := range strays {
		refused(t, err, stray.Digest().Short().String())
	}
}

// The backup has the time of only one file, and a tool such as rsync leaves that one alone if it has not changed since.
func TestABackupOfAnInterruptedCommandIsNoticedIfOnlyWhatDiffersIsPutBack(t *testing.T) {
	commands := map[string]func(a *Authority, n uint32) error{
		"enroll": func(a *Authority, n uint32) error { _, err := a.Enroll(hostRequest(fmt.Sprint("web-", n))); return err },
		"retain": func(a *Authority, n uint32) error { _, err := a.Retain(n); return err },
	}
	for name, command := range commands {
		t.Run(name, func(t *testing.T) {
			for step := 1; ; step++ {
				disk := faultfs.New()
				a := newAuthority(t, disk)
				disk.Fail(faultfs.Fault{Step: step, Halt: true})
				if command(a, 1) == nil {
					return
				}
				disk.Fail(faultfs.Fault{})
				a.fs = disk.Kill()
				backup := readFolder(t, a)
				must(t, command(a, 2))
				for path, now := range readFolder(t, a) {
					if !bytes.Equal(now, backup[path]) {
						must(t, durable.WriteFile(a.fs, path, backup[path]))
					}
				}
				_, err := a.Enroll(hostRequest("db"))
				refused(t, err, "restored from a backup")
			}
		})
	}
}

// A life that was begun after the backup, and is not recalled, leaves the same folder as none. So the next life
// gets the same number in both histories, and it is for the servers to let only one of two write (R9).
func TestARestoredAuthorityCannotTellAForgottenLifeFromNone(t *testing.T) {
	for _, hasBegunOne := range []bool{false, true} {
		a := newAuthority(t, faultfs.New())
		first := newLife(t, a, "web")
		inForce, err := a.Cluster()
		must(t, err)
		restore := backUp(t, a)
		if hasBegunOne {
			newLife(t, a, "web")
		}
		restore()

		join(t, a, inForce)
		_, err = a.Recall(first)
		must(t, err)
		if next := newLife(t, a, "web"); next.Life != 2 {
			t.Errorf("the next life is %d (a forgotten one: %v)", next.Life, hasBegunOne)
		}
	}
}

// The second life has never written, so only the file that enroll wrote knows of it, and that is not recalled.
func TestARestoredAuthorityNeverGivesALifesNameOutAgain(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	first := newLife(t, a, "web")
	inForce, err := a.Cluster()
	must(t, err)
	restore := backUp(t, a)
	forgotten := newLife(t, a, "web")
	restore()

	join(t, a, inForce)
	_, err = a.Recall(first)
	must(t, err)
	next := newLife(t, a, "web")
	knownbug.Expect(t, "a life is named by a number, and not by its keys", func(t testing.TB) {
		if next.LifeName() == forgotten.LifeName() {
			t.Errorf("two enrollments are of life %d", next.Life)
		}
	})
}

// An image keeps the files' times too, so nothing on the disk shows that it was put back.
func TestAnAuthorityWhoseWholeDiskIsPutBackCannotTellAForgottenLifeFromNone(t *testing.T) {
	for _, hasBegunOne := range []bool{false, true} {
		disk := faultfs.New()
		a := newAuthority(t, disk)
		newLife(t, a, "web")
		image := disk.Kill()
		a.fs = disk.Kill()
		if hasBegunOne {
			newLife(t, a, "web")
		}

		a.fs = image
		if next := newLife(t, a, "web"); next.Life != 2 {
			t.Errorf("the next life is %d (a forgotten one: %v)", next.Life, hasBegunOne)
		}
	}
}

// Promise 51. An enrollment does not show all that its request had.
func TestARecalledHostIsRenewedByItsOwnRequest(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	lives(t, a, hostRequest("db"))
	revoked, err := a.RevokeHosts(HostRevocation{Hosts: []string{"db"}})
	must(t, err)
	restore := backUpRegister(t, a)
	request := hostRequest("db")
	request.AfterVersion = revoked.Version
	forgotten, err := a.EnrollOn(Terms{NewLives: []string{"db"}}, request)
	must(t, err)
	restore()
	_, err = a.Recall(forgotten...)
	must(t, err)

	renewed, err := a.EnrollOn(Terms{Until: time.Now().Add(time.Hour)}, request)
	must(t, err)
	if renewed[0].Life != 2 || renewed[0].NotAfter.IsZero() {
		t.Errorf("the renewal is %+v", renewed[0])
	}
	request.Root[0]++
	_, err = a.EnrollOn(Terms{}, request)
	refused(t, err, "repeats a key")
}
