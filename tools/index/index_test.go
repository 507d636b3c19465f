package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../.."

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// filesEndingIn returns the repository's files whose names end in suffix.
func filesEndingIn(t *testing.T, suffix string) (paths []string) {
	t.Helper()
	err := filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		isLeftOut := path == root+"/.git" || path == root+"/bin" || path == root+"/dist"
		if isLeftOut && d.IsDir() { // in a linked work tree, .git is a file
			return filepath.SkipDir
		}
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestTheGeneratedPagesAreCurrent(t *testing.T) {
	pages, err := makePages(root)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range pages {
		if read(t, filepath.Join(root, name)) != want {
			t.Errorf("%s is out of date: run make index", name)
		}
	}
}

func TestMarksAndOpenBugsMustNameEachOther(t *testing.T) {
	bug := func(shownBy string) []entry { return []entry{{"a.md", []string{"**Shown by.** " + shownBy}}} }
	marked := map[string]bool{"TestOne": true}
	if err := errors.Join(checkMarks(bug("`TestOne`."), marked), checkMarks(bug(unmarked+", since it is a speed."), nil)); err != nil {
		t.Error(err)
	}
	if checkMarks(nil, marked) == nil {
		t.Error("a mark needs no open bug")
	}
	if checkMarks(bug("`TestOne`."), nil) == nil {
		t.Error("an open bug may name a test that has no mark")
	}
}

func TestEachTestThatTheManualNamesExists(t *testing.T) {
	exists := map[string]bool{}
	declaration := regexp.MustCompile(`(?m)^func (Test\w+)`)
	for _, path := range filesEndingIn(t, "_test.go") {
		for _, match := range declaration.FindAllStringSubmatch(read(t, path), -1) {
			exists[match[1]] = true
		}
	}
	mention := regexp.MustCompile("`(Test[A-Z]\\w+)[`/]")
	for _, path := range filesEndingIn(t, ".md") {
		if strings.HasPrefix(path, root+"/journal/") { // which also tells of tests that are gone
			continue
		}
		for _, match := range mention.FindAllStringSubmatch(read(t, path), -1) {
			if !exists[match[1]] {
				t.Errorf("%s names %s, which does not exist", path, match[1])
			}
		}
	}
}

var (
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN_ -]`)
	codeSpan     = regexp.MustCompile("`[^`\n]*`")
)

func hasAnchor(page, anchor string) bool {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		words := notInAnchors.ReplaceAllString(strings.ToLower(match[1]), "")
		if "#"+strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestEachLinkLeadsSomewhere(t *testing.T) {
	for _, path := range filesEndingIn(t, ".md") {
		prose := codeSpan.ReplaceAllString(read(t, path), "")
		for _, link := range localLink.FindAllStringSubmatch(prose, -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, link[1])
			} else if anchor != "" && !hasAnchor(read(t, target), anchor) {
				t.Errorf("%s links to %s%s, which has no such heading", path, link[1], anchor)
			}
		}
	}
}
