// Package overlay prepares changed copies of source files for "go build -overlay".
// It alters neither the repository nor the toolchain.
package overlay

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Files has the changed contents of some source files, by their absolute paths.
type Files map[string]string

// Read returns a file's contents, with any changes made so far.
func (f Files) Read(path string) (string, error) {
	if contents, isChanged := f[path]; isChanged {
		return contents, nil
	}
	contents, err := os.ReadFile(path)
	return string(contents), err
}

// Write puts the copies into a folder, and returns the value for the flag -overlay.
func (f Files) Write(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	replace := map[string]string{}
	for i, path := range slices.Sorted(maps.Keys(f)) {
		// The copies must not end in .go, or they would become a package of this module.
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d-%s.txt", i, filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(f[path]), 0o644); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	name := filepath.Join(dir, "overlay.json")
	return name, os.WriteFile(name, index, 0o644)
}
