package identity_test

import (
	"testing"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/faultfs"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// The host may have sealed under the first, and have reached no server yet.
func TestAHostKeepsTheFirstEnrollmentThatARegistrarGaveItsKeys(t *testing.T) {
	w, disk := fixture.New(), faultfs.New()
	_, request, err := identity.CreateOn(disk, "/web", identity.Host, "web")
	if err != nil {
		t.Fatal(err)
	}
	var given []*trust.Enrollment
	for _, name := range []string{"first", "second"} {
		r := w.AddRegistrar(name, "*")
		e, err := r.Registrar.Enroll(w.Cluster, trust.LifeName{Host: "web", Life: 1}, request.Root, request.Link, r.Private)
		if err != nil {
			t.Fatal(err)
		}
		given = append(given, e)
		id, err := identity.LoadFrom(disk, "/web")
		if err != nil || id.Install(identity.EncodeEnrollment(e)) != nil {
			t.Fatalf("the %s cannot be installed", name)
		}
	}
	if kept, err := identity.LoadEnrollment(disk, "/web"); err != nil || *kept != *given[0] {
		t.Errorf("the host has %+v (%v)", kept, err)
	}
}
