package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// unmarked begins the **Shown by.** of an open bug that no test shows.
const unmarked = "No marked test"

var testName = regexp.MustCompile(`Test\w+`)

// checkMarks demands that the open bugs and the marked tests name each other.
func checkMarks(open []entry, marked map[string]bool) error {
	var faults []error
	unlisted := maps.Clone(marked)
	for _, bug := range open {
		shownBy, hasMark := bug.field("Shown by"), false
		for _, test := range testName.FindAllString(shownBy, -1) {
			hasMark = hasMark || marked[test]
			delete(unlisted, test)
		}
		if !hasMark && bug.kind() != ofTheTests && !strings.HasPrefix(shownBy, unmarked) {
			faults = append(faults, fmt.Errorf("journal/bugs/%s: its **Shown by.** must name a marked test, or begin with %q", bug.name, unmarked))
		}
	}
	for _, test := range slices.Sorted(maps.Keys(unlisted)) {
		faults = append(faults, fmt.Errorf("%s is marked, and no open bug's **Shown by.** names it", test))
	}
	return errors.Join(faults...)
}

// markedTests returns the names of the functions that use package knownbug, apart from its own tests.
func markedTests(root string) (map[string]bool, error) {
	marked := map[string]bool{}
	return marked, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || d.Name() == "knownbug_test.go" {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && usesKnownBug(function) {
				marked[function.Name.Name] = true
			}
		}
		return nil
	})
}

func usesKnownBug(function *ast.FuncDecl) bool {
	for node := range ast.Preorder(function) {
		if name, ok := node.(*ast.Ident); ok && name.Name == "knownbug" {
			return true
		}
	}
	return false
}
