package overlay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheChangesFitTheInstalledGo(t *testing.T) {
	if _, err := Runtime(); err != nil {
		t.Error(err)
	}
}

func TestAnotherRuntimeIsRefused(t *testing.T) {
	source := t.TempDir()
	if err := os.WriteFile(filepath.Join(source, "proc.go"), []byte("twice, twice"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, old := range []string{"twice", "never"} {
		_, err := apply(source, []change{{file: "proc.go", times: 1, old: old}})
		if err == nil || !strings.Contains(err.Error(), "this version of Go") {
			t.Errorf("replacing %q once gives the error %v", old, err)
		}
	}
}
