// Package planted has bugs that the simulator must catch. They are no part of the
// product: each is put into a copy of a source file, for one build.
//
// A bug names no file, only the text that it replaces, and white space does not
// count. So it survives when code is moved or wrapped. When the text itself
// changes, the test of this package says which bug needs new text.
package planted

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/shardwitness/shardwitness/internal/lab/sim/overlay"
)

// A Bug is a mistake that someone could make.
type Bug struct {
	Name  string
	Story string // what the product then does wrong
	Edits []Edit
}

// An Edit replaces text that occurs exactly once in the product.
type Edit struct{ Old, New string }

// Plant adds the bug to files, given the root of the repository.
func (b *Bug) Plant(root string, files overlay.Files) error {
	sources, err := productSources(root)
	if err != nil {
		return err
	}
	for _, edit := range b.Edits {
		if err := edit.apply(sources, files); err != nil {
			return fmt.Errorf("the planted bug %s (%s) no longer applies: %w. Give it new text in internal/lab/sim/planted/bugs.go", b.Name, b.Story, err)
		}
	}
	return nil
}

func (e Edit) apply(sources []string, files overlay.Files) error {
	words := strings.Fields(e.Old)
	firstWord := words[0]
	for i, word := range words {
		words[i] = regexp.QuoteMeta(word)
	}
	pattern := regexp.MustCompile(strings.Join(words, `\s+`))
	found := 0
	for _, path := range sources {
		contents, err := files.Read(path)
		if err != nil {
			return err
		}
		if !strings.Contains(contents, firstWord) {
			continue
		}
		if matches := len(pattern.FindAllStringIndex(contents, -1)); matches > 0 {
			found += matches
			files[path] = pattern.ReplaceAllLiteralString(contents, e.New)
		}
	}
	if found != 1 {
		return fmt.Errorf("the product has %q in %d places", e.Old, found)
	}
	return nil
}

// productSources lists the Go files that are neither tests nor part of the lab.
func productSources(root string) (paths []string, err error) {
	for _, top := range []string{"emitter", "internal", "rebuild"} {
		err := filepath.WalkDir(filepath.Join(root, top), func(path string, _ fs.DirEntry, err error) error {
			if path == filepath.Join(root, "internal", "lab") {
				return fs.SkipDir
			}
			if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return paths, nil
}
