package registrar

import (
	"os"
	"syscall"
	"testing"

	"github.com/shardwitness/shardwitness/internal/durable"
	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

type readOnlyDisk struct{ durable.FS }

func (readOnlyDisk) MkdirAll(string) error { return syscall.EROFS }

func TestAReadOnlyFolderKeepsNoHostOut(t *testing.T) {
	var said error
	c := copies{disk: readOnlyDisk{durable.OS}, dir: t.TempDir(), onFail: func(err error) { said = err }}
	err := c.checkAndKeep(new(trust.Cluster), identity.Request{}, &trust.Enrollment{Host: "web-1", Life: 1}, nil)
	if err != nil || said == nil {
		t.Errorf("the enrollment ends with %v, and the operator is told %v", err, said)
	}
}

func TestADamagedCopyDoesNotPassForNone(t *testing.T) {
	c := copies{disk: durable.OS, dir: t.TempDir()}
	e := &trust.Enrollment{Host: "web-1", Life: 1}
	if err := os.WriteFile(c.fileOf(e.Link), []byte("junk"), 0o600); err != nil {
		t.Fatal(err)
	}
	if c.checkAndKeep(new(trust.Cluster), identity.Request{}, e, nil) == nil {
		t.Error("the keys are signed")
	}
}
