package identity_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/fixture"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// savedAs has the ways in which editors, shells and templates change a text.
var savedAs = map[string]func(string) string{
	"no last newline":   func(text string) string { return strings.TrimSuffix(text, "\n") },
	"an empty line":     func(text string) string { return text + "\n" },
	"a byte order mark": func(text string) string { return "\ufeff" + text },
	"carriage returns":  func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
}

func TestAClusterFileIsReadAsPeopleSaveIt(t *testing.T) {
	signed := fixture.New().Cluster
	name := filepath.Join(t.TempDir(), "cluster.json")
	for how, save := range savedAs {
		if err := os.WriteFile(name, []byte(save(string(signed.Marshal()))), 0o600); err != nil {
			t.Fatal(err)
		}
		if read, err := identity.LoadCluster(name); err != nil || read.Digest() != signed.Digest() {
			t.Errorf("with %s, it is not the signed file (%v)", how, err)
		}
	}
}

// unenrolled returns a host that has only its keys, and its enrollment.
func unenrolled() (*identity.Identity, *trust.Enrollment) {
	host := fixture.New().Enroll("web", 1)
	return &identity.Identity{Role: identity.Host, Keys: []identity.Generation{{Sign: host.Key}}}, host.Enrollment
}

func TestACredentialIsReadAsPeopleSaveIt(t *testing.T) {
	id, enrollment := unenrolled()
	plain := string(identity.EncodeEnrollment(enrollment))
	indented := "  " + strings.ReplaceAll(plain, "\n", "\n  ")
	for _, save := range savedAs {
		for _, text := range []string{save(plain), save(indented)} {
			if err := id.Adopt([]byte(text)); err != nil {
				t.Errorf("%q: %v", text, err)
			}
			if _, err := identity.DecodeEnrollments([]byte(text)); err != nil {
				t.Errorf("%q: %v", text, err)
			}
		}
	}
}

func TestAnOlderEditionDoesNotUndoARenewal(t *testing.T) {
	id, first := unenrolled()
	first.NotAfter = time.Unix(4e9, 0)
	renewal := *first
	renewal.NotAfter = first.NotAfter.Add(time.Hour)
	for _, e := range []*trust.Enrollment{first, &renewal, first} {
		if err := id.Adopt(identity.EncodeEnrollment(e)); err != nil {
			t.Fatal(err)
		}
	}
	if !id.Enrollment.NotAfter.Equal(renewal.NotAfter) {
		t.Errorf("the host's enrollment ends at %v", id.Enrollment.NotAfter)
	}
}
