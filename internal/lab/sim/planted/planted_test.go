package planted

import (
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/sim/overlay"
)

// "make planted" shows that each bug is caught, and takes minutes. This test shows
// only that each can still be planted, and that the packages then compile.
func TestEveryBugStillApplies(t *testing.T) {
	root, err := filepath.Abs("../../../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			files := overlay.Files{}
			if err := bug.Plant(root, files); err != nil {
				t.Fatal(err)
			}
			index, err := files.Write(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			build := exec.Command("go", "build", "-overlay="+index)
			for _, path := range slices.Sorted(maps.Keys(files)) {
				build.Args = append(build.Args, filepath.Dir(path))
			}
			if output, err := build.CombinedOutput(); err != nil {
				t.Errorf("with this bug the product does not compile: %v\n%s", err, output)
			}
		})
	}
}

func TestTextThatIsNotInExactlyOnePlaceIsRefused(t *testing.T) {
	for _, old := range []string{"no such text is anywhere", "return nil"} {
		bug := Bug{Name: "test", Edits: []Edit{{Old: old}}}
		if err := bug.Plant("../../../..", overlay.Files{}); err == nil {
			t.Errorf("%q was replaced", old)
		}
	}
}
