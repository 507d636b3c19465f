package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAResultReplacesALinkedFileOnlyOnceItIsWhole(t *testing.T) {
	dir := t.TempDir()
	earlier, link := filepath.Join(dir, "earlier"), filepath.Join(dir, "link")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.WriteFile(earlier, []byte("old"), 0o600))
	check(os.Symlink(earlier, link))
	for _, want := range []string{"old", "new"} {
		result, err := createResult(link)
		check(err)
		result.WriteString("new")
		check(result.Flush())
		if want == "new" {
			check(result.keep())
		}
		result.discard()

		got, err := os.ReadFile(earlier)
		check(err)
		names, err := os.ReadDir(dir)
		check(err)
		if string(got) != want || len(names) != 2 {
			t.Errorf("the file has %q, want %q, and the folder has %v", got, want, names)
		}
	}
}
