package attack

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// A test that is renamed or removed must not live on in the list of promises.
func TestEveryTestThatAPromiseNamesExists(t *testing.T) {
	page, err := os.ReadFile("../../docs/promises.md")
	check(t, err)
	rows := regexp.MustCompile("(?m)^\\|.*\\| `([a-z/]+)` \\|(.*)\\|$").FindAllSubmatch(page, -1)
	if len(rows) == 0 {
		t.Fatal("the page has no table of tests")
	}
	for _, row := range rows {
		files, err := filepath.Glob(filepath.Join("../..", string(row[1]), "*_test.go"))
		check(t, err)
		var source []byte
		for _, name := range files {
			file, err := os.ReadFile(name)
			check(t, err)
			source = append(source, file...)
		}
		for _, name := range regexp.MustCompile(`(Test|Fuzz)\w+`).FindAll(row[2], -1) {
			if !bytes.Contains(source, []byte("\nfunc "+string(name)+"(")) {
				t.Errorf("%s has no %s", row[1], name)
			}
		}
	}
}
