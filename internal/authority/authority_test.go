package authority

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func serverRequests() (specs []ServerSpec) {
	for i, s := range fixture.New().Cluster.Servers {
		r := identity.Request{Role: identity.Server, Name: fmt.Sprint("server-", i), Link: s.Current().Sign, Unwrap: s.Current().Unwrap}
		specs = append(specs, ServerSpec{r, s.Address, s.Site})
	}
	return specs
}

func hostRequest(name string) identity.Request {
	r := identity.Request{Role: identity.Host, Name: name}
	rand.Read(r.Link[:])
	rand.Read(r.Root[:])
	return r
}

func newAuthority(t testing.TB, fsys durable.FS) *Authority {
	a, err := Create(t.TempDir(), "test")
	must(t, err)
	a.fs = fsys
	must(t, fsys.MkdirAll(a.dir))
	_, err = a.NewCluster(serverRequests(), 90)
	must(t, err)
	return a
}

func lives(t *testing.T, a *Authority, requests ...identity.Request) (lives []uint32) {
	t.Helper()
	enrollments, err := a.EnrollOn(Terms{NewLives: []string{"*"}}, requests...)
	must(t, err)
	c, err := a.Cluster()
	must(t, err)
	for _, e := range enrollments {
		must(t, e.Verify(c))
		lives = append(lives, e.Life)
	}
	return lives
}

func TestNewKeysStartANewLifeAndOldKeysKeepTheirs(t *testing.T) {
	a := newAuthority(t, durable.OS)
	first, second, other := hostRequest("web"), hostRequest("web"), hostRequest("db")
	if got := lives(t, a, first, other, first); !slices.Equal(got, []uint32{1, 1, 1}) {
		t.Errorf("lives %v", got)
	}
	if got := lives(t, a, first, second); !slices.Equal(got, []uint32{1, 2}) {
		t.Errorf("lives %v", got)
	}
	a, err := Open(a.dir)
	must(t, err)
	if got := lives(t, a, hostRequest("web"), second, first); !slices.Equal(got, []uint32{3, 2, 1}) {
		t.Errorf("after reopening, lives %v", got)
	}
}

func TestOneBadRequestEnrollsNone(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	known, gone := hostRequest("known"), hostRequest("gone")
	lives(t, a, known, gone)
	_, err := a.Revoke(gone.Link)
	must(t, err)
	renamed, sameRoot, rootless := known, hostRequest("known"), hostRequest("x")
	renamed.Name, sameRoot.Root, rootless.Root = "other", known.Root, trust.Key{}
	for _, bad := range []struct {
		request identity.Request
		want    string
	}{
		{gone, "revoked"}, {renamed, "repeats a key"}, {sameRoot, "repeats a key"}, {rootless, "does not have the keys"},
		{hostRequest("../x"), "bad name"}, {serverRequests()[0].Request, "has the role"},
	} {
		_, err := a.Enroll(hostRequest("good"), bad.request)
		refused(t, err, bad.want)
	}
	if got := lives(t, a, hostRequest("good")); got[0] != 1 {
		t.Errorf("a refused call used up life %d", got[0]-1)
	}
}

// eachCrash fails each step of first in turn, and calls then on every disk that
// can follow. A first that failed is tried once more before the power goes.
func eachCrash(t *testing.T, first func(*Authority) error, then func(*Authority)) {
	for step, struck := 1, true; struck; step++ {
		for _, persist := range []bool{false, true} {
			disk := faultfs.New()
			a := newAuthority(t, disk)
			disk.Fail(faultfs.Fault{Step: step, Persist: persist, Halt: true})
			err := first(a)
			if struck = disk.Failed() != ""; struck != (err != nil) {
				t.Fatalf("the fault struck %q, and the error was %v", disk.Failed(), err)
			}
			if struck {
				disk.Fail(faultfs.Fault{})
				disk = disk.Kill()
				a.fs = disk
				must(t, first(a))
			}
			for _, loss := range faultfs.Losses {
				a.fs = disk.Crash(loss, uint64(step))
				then(a)
			}
		}
	}
}

func TestNoCrashGivesALifeTwice(t *testing.T) {
	request := hostRequest("web")
	eachCrash(t, func(a *Authority) error {
		_, err := a.Enroll(request)
		return err
	}, func(a *Authority) {
		if got := lives(t, a, hostRequest("web"), request); !slices.Equal(got, []uint32{2, 1}) {
			t.Fatalf("lives %v", got)
		}
	})
}

func TestNoCrashGivesAVersionTwice(t *testing.T) {
	eachCrash(t, func(a *Authority) error {
		_, err := a.Retain(30)
		return err
	}, func(a *Authority) {
		c, err := a.Move(0, "elsewhere:1", "")
		must(t, err)
		if c.Version != 3 || c.RetentionDays != 30 {
			t.Fatalf("version %d keeps %d days", c.Version, c.RetentionDays)
		}
	})
}

func TestALostRegisterStopsEnrollment(t *testing.T) {
	a := newAuthority(t, durable.OS)
	must(t, os.Remove(filepath.Join(a.dir, RegisterFile)))
	_, err := a.Enroll(hostRequest("web"))
	refused(t, err, "restore the register")
}

func TestADamagedRegisterSurvivesInit(t *testing.T) {
	a := newAuthority(t, durable.OS)
	must(t, os.WriteFile(filepath.Join(a.dir, RegisterFile), []byte("{"), 0o600))
	must(t, os.Remove(a.ClusterPath()))
	_, err := a.NewCluster(serverRequests(), 90)
	refused(t, err, "already has a cluster")
}

func TestRekeyKeepsOldKeysAndNeverReturnsToThem(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	before, err := a.Cluster()
	must(t, err)
	old, fresh := before.Servers[3].Current(), serverRequests()[3].Request
	for range 2 {
		c, err := a.Rekey(3, fresh)
		must(t, err)
		if keys := c.Servers[3].Keys; c.Version != 2 || len(keys) != 2 || keys[0] != old || keys[1].Signed.IsZero() || c.IndexOf(fresh.Link) != 3 {
			t.Fatalf("version %d has keys %v", c.Version, keys)
		}
	}
	_, err = a.Rekey(3, identity.Request{Role: identity.Server, Name: "x", Link: old.Sign, Unwrap: old.Unwrap})
	refused(t, err, "repeats a key")
	_, err = a.Rekey(4, fresh)
	refused(t, err, "repeats a key")
	_, err = a.Revoke(fresh.Link)
	refused(t, err, "re-key that server")
}

func TestAnOldRequestDoesNotPassForARekeying(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	c, err := a.Cluster()
	must(t, err)
	first := c.Servers[3].Current()
	_, err = a.Rekey(3, identity.Request{Role: identity.Server, Name: "x", Link: first.Sign, Unwrap: first.Unwrap})
	refused(t, err, "nothing was re-keyed")

	second := serverRequests()[3].Request
	_, err = a.Rekey(3, second)
	must(t, err)
	_, err = a.Revoke(trust.Key{1})
	must(t, err)
	_, err = a.Rekey(3, second)
	refused(t, err, "nothing was re-keyed")
}

// A late date lets a cut take the last epoch that names the re-keying, and an early one puts off every cut (R33).
func TestOneWrongClockCannotMisdateARekeying(t *testing.T) {
	const day = 24 * time.Hour
	a := newAuthority(t, faultfs.New())
	rekey := func(authorityIsAheadBy time.Duration) (made time.Time, _ *trust.Cluster, _ error) {
		request := serverRequests()[3].Request
		made = time.Now().Add(-authorityIsAheadBy)
		request.Made = made.Unix()
		c, err := a.Rekey(3, request)
		return made, c, err
	}
	for _, ahead := range []time.Duration{3 * day, time.Hour, -time.Hour} {
		made, c, err := rekey(ahead)
		must(t, err)
		if signed := c.Servers[3].Current().Signed; signed.After(made) || signed.After(time.Now()) {
			t.Errorf("with a clock that is ahead by %v, a request of %v is dated %v", ahead, made, signed)
		}
	}
	for _, ahead := range []time.Duration{365 * day, -365 * day} {
		_, _, err := rekey(ahead)
		refused(t, err, "set the clock")
	}
}

func TestARealRequestToRekeySaysWhenItWasMade(t *testing.T) {
	before := time.Now().Unix()
	id, _, err := identity.Create(t.TempDir(), identity.Server, "server-3")
	must(t, err)
	request, err := id.Rekey()
	must(t, err)
	if request.Made < before || request.Made > time.Now().Unix() {
		t.Errorf("it was made at %d", request.Made)
	}
}

func TestHoldsSurviveTheClusterFile(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	hold := trust.Hold{Name: "case", Hosts: "web-*", Since: time.Date(2027, 1, 1, 0, 0, 0, 0, time.FixedZone("", 3600))}
	for range 2 {
		c, err := a.Hold(hold)
		must(t, err)
		if c.Version != 2 || len(c.Holds) != 1 || !c.Holds[0].Since.Equal(hold.Since) {
			t.Fatalf("version %d has holds %v", c.Version, c.Holds)
		}
	}
	c, err := a.Release("case")
	must(t, err)
	if c.Version != 3 || len(c.Holds) != 0 {
		t.Fatalf("version %d has holds %v", c.Version, c.Holds)
	}
}

func BenchmarkEnrollFleet(b *testing.B) {
	requests := make([]identity.Request, 40000)
	for i := range requests {
		requests[i] = hostRequest(fmt.Sprint("host-", i))
	}
	for b.Loop() {
		_, err := newAuthority(b, durable.OS).Enroll(requests...)
		must(b, err)
	}
}
