package authority

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/protocol/codec"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

func newLife(t *testing.T, a *Authority, host string) *trust.Enrollment {
	t.Helper()
	enrollments, err := a.EnrollOn(Terms{NewLives: []string{host}}, hostRequest(host))
	must(t, err)
	return enrollments[0]
}

// backUpRegister returns a function that restores the register as it is now.
func backUpRegister(t *testing.T, a *Authority) (restore func()) {
	records, err := a.Records()
	must(t, err)
	return func() { must(t, a.writeRegister(records)) }
}

func TestAKnownNameGetsOneNewLifeAndOnlyWhenToldTo(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	lives(t, a, hostRequest("web"), hostRequest("db"))
	_, err := a.Enroll(hostRequest("web"))
	refused(t, err, "--new-life web")
	_, err = a.EnrollOn(Terms{NewLives: []string{"web"}}, hostRequest("web"), hostRequest("db"))
	refused(t, err, "--new-life db")
	for _, name := range []string{"web", "unknown"} {
		_, err = a.EnrollOn(Terms{NewLives: []string{"*"}}, hostRequest(name), hostRequest(name))
		refused(t, err, "several requests")
	}
	if life := newLife(t, a, "web").Life; life != 2 {
		t.Errorf("the next life is %d", life)
	}
}

func TestLivesHaveABound(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	must(t, a.writeRegister([]Record{{Request: hostRequest("web"), Life: trust.MaxLives - 1}}))
	last := newLife(t, a, "web")
	_, err := a.EnrollOn(Terms{NewLives: []string{"web"}}, hostRequest("web"))
	refused(t, err, "another name")

	for life, isRead := range map[uint32]bool{trust.MaxLives: true, trust.MaxLives + 1: false} {
		last.Life = life
		r := codec.NewReader(last.Append(nil))
		new(trust.Enrollment).Read(r)
		if err := r.Done(); (err == nil) != isRead {
			t.Errorf("reading an enrollment of life %d: %v", life, err)
		}
	}
}

func TestRevokingAHostStopsEachForgottenLifeAndNoLaterOne(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	newLife(t, a, "web")
	other := newLife(t, a, "db")
	for range 2 { // the second time, all that the register has is revoked already
		restore := backUpRegister(t, a)
		forgotten := newLife(t, a, "web")
		restore()
		c, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
		must(t, err)
		refused(t, forgotten.InForce(c, time.Now()), "revoked")
		must(t, other.InForce(c, time.Now()))
	}
	later := newLife(t, a, "web")
	c, err := a.Cluster()
	must(t, err)
	must(t, later.InForce(c, time.Now()))
}

func TestAHostThatIsWhollyForgottenCanBeRevoked(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	restore := backUpRegister(t, a)
	forgotten := newLife(t, a, "web")
	restore()
	_, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	refused(t, err, "--forgotten")
	c, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}, Forgotten: true})
	must(t, err)
	refused(t, forgotten.InForce(c, time.Now()), "revoked")

	// Its request may still lie among the others, and must not be signed as a new host's.
	_, err = a.Enroll(identity.Request{Role: identity.Host, Name: "web", Link: forgotten.Link, Root: forgotten.Root})
	refused(t, err, "--new-life")
}

func TestANumberThatTheClusterFileRemembersIsNotGivenOutAgain(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	newLife(t, a, "web")
	restore := backUpRegister(t, a)
	newLife(t, a, "web")
	_, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}, Life: 2})
	must(t, err)
	restore()
	if life := newLife(t, a, "web").Life; life != 3 {
		t.Errorf("the next life is %d", life)
	}
}

func TestRecallTakesOnlyWhatTheAuthoritySigned(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	first := newLife(t, a, "web")
	restore := backUpRegister(t, a)
	forgotten := newLife(t, a, "web")
	restore()

	forged := *forgotten
	forged.Life = trust.MaxLives
	_, err := a.Recall(forgotten, &forged)
	refused(t, err, "not signed")
	recalled, err := a.Recall(first, forgotten, forgotten)
	must(t, err)
	if len(recalled) != 1 {
		t.Errorf("recalled %v", recalled)
	}
	if got := lives(t, a, recalled[0].Request, hostRequest("web")); !slices.Equal(got, []uint32{2, 3}) {
		t.Errorf("lives %v", got)
	}
}

func TestAFullClusterFileHasRoomToAnswerABreach(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	stolen, other := newLife(t, a, "web"), newLife(t, a, "db")
	c, err := a.Cluster()
	must(t, err)
	size := len(c.Marshal())

	// Ever shorter lists of long names fill the file in few steps.
	const nameLength, bytesForEach = 240, 252
	for count := trust.MaxClusterSize / bytesForEach; count > 0; count /= 2 {
		if size+count*bytesForEach > trust.MaxClusterSize-breachReserve && count > 1 {
			continue
		}
		var names []string
		for i := range count {
			names = append(names, fmt.Sprintf("%0*d", nameLength, i))
		}
		if c, err := a.RevokeHosts(HostRevocation{Hosts: names, Forgotten: true}); err == nil {
			size = len(c.Marshal())
		}
	}
	for range 20 {
		_, err = a.RevokeHosts(HostRevocation{Hosts: []string{"gone"}, Forgotten: true})
		if err != nil {
			break
		}
	}
	refused(t, err, "Revoke a stolen host by its key")

	_, err = a.Rekey(3, serverRequests()[3].Request)
	must(t, err)
	_, err = a.Hold(trust.Hold{Name: "case", Hosts: "*"})
	must(t, err)
	c, err = a.Revoke(stolen.Link)
	must(t, err)
	refused(t, stolen.InForce(c, time.Now()), "revoked")
	must(t, other.InForce(c, time.Now()))
	c, err = a.RevokeHosts(HostRevocation{Hosts: []string{trust.EveryHost}})
	must(t, err)
	refused(t, other.InForce(c, time.Now()), "revoked")

	// Later lives write, and a new name is still a new host's.
	must(t, newLife(t, a, "db").InForce(c, time.Now()))
	fresh, err := a.Enroll(hostRequest("mail"))
	must(t, err)
	must(t, fresh[0].InForce(c, time.Now()))
}

func TestRevokingAHostClosesTheNumbersOfItsLives(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	restore := backUpRegister(t, a)
	for _, host := range []string{"web", "web", "db"} {
		newLife(t, a, host)
	}
	c, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web", "db"}})
	must(t, err)
	restore()
	for host, last := range map[string]uint32{"web": 2, "db": 1} {
		next := newLife(t, a, host)
		if !c.IsLifeRevoked(trust.LifeName{Host: host, Life: last}) || next.IsRevoked(c) || next.Life != last+1 {
			t.Errorf("the next life of %s is %d, under the orders %v", host, next.Life, c.Revocations)
		}
	}
}

func TestARevocationStopsALifeThatCountsALostOrder(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	newLife(t, a, "web")
	backup, err := a.Cluster()
	must(t, err)
	restore := backUpRegister(t, a)
	lost, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	stolen := newLife(t, a, "web")
	must(t, stolen.InForce(lost, time.Now()))

	restore()
	must(t, a.writeCluster(backup, trust.MaxClusterSize))
	c, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}})
	must(t, err)
	refused(t, stolen.InForce(c, time.Now()), "revoked")
	must(t, newLife(t, a, "web").InForce(c, time.Now()))
}

func TestALifeNeedsTheLastRekeyingAndTheOrdersForItsHostsLives(t *testing.T) {
	a := newAuthority(t, faultfs.New())
	first := newLife(t, a, "web")
	rekeyed, err := a.Rekey(3, serverRequests()[3].Request)
	must(t, err)
	revoking, err := a.RevokeHosts(HostRevocation{Hosts: []string{"web"}, Life: 1})
	must(t, err)
	_, err = a.Retain(30)
	must(t, err)
	got := []uint32{first.NeededVersion, newLife(t, a, "db").NeededVersion, newLife(t, a, "web").NeededVersion}
	if want := []uint32{1, rekeyed.Version, revoking.Version}; !slices.Equal(got, want) {
		t.Errorf("the lives need the versions %v, want %v", got, want)
	}
}
