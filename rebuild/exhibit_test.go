package rebuild

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A program that looks only at the error must not take a line for proven that a rebuild may read otherwise.
func TestAnExhibitThatMayHaveASecondReadingIsAnError(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("../testdata/exhibits.json")
	check(t, err)
	var vectors []struct {
		Name, File, Bytes, Expect string
		OfFirst                   int `json:"of_first"`
		Result                    struct{ Uncommitted int }
	}
	check(t, json.Unmarshal(text, &vectors))

	seen := map[error]bool{}
	for _, v := range vectors {
		if v.Expect != "ok" {
			continue
		}
		if v.File == "" {
			v.File = vectors[0].File
		}
		clusterFile := filepath.Join(t.TempDir(), "cluster.json")
		check(t, os.WriteFile(clusterFile, []byte(v.File), 0o600))
		file, err := hex.DecodeString(vectors[0].Bytes[:2*v.OfFirst] + v.Bytes)
		check(t, err)

		var want error
		if v.Result.Uncommitted > 0 {
			want = ErrUncommitted
		}
		seen[want] = true
		if shows, err := VerifyExhibit(clusterFile, file); !errors.Is(err, want) || shows == nil {
			t.Errorf("%s: the error is %v, want %v and the lines", v.Name, err, want)
		}
	}
	if len(seen) != 2 {
		t.Error("the vectors have only one kind of exhibit")
	}
}
