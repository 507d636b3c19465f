package main

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

const mapOfTests = root + "/test/promises/tests.md"

// captures returns what the pattern's first group matches in text, sorted.
func captures(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return found
}

func TestEachPromiseHasOneRowOfTests(t *testing.T) {
	promised := captures(`(?m)^\*\*(\d+)\.\*\*`, read(t, root+"/docs/promises.md"))
	mapped := captures(`(?m)^\| (\d+) \|[^|\n]*\|[^|\n]*\|$`, read(t, mapOfTests))
	if len(promised) == 0 || !slices.Equal(promised, mapped) {
		t.Errorf("the promises are %v, but %s has rows for %v", promised, mapOfTests, mapped)
	}
}

// A test that is renamed, moved or removed must not live on in the map of tests.
func TestEveryTestThatAPromiseNamesExists(t *testing.T) {
	declared := map[string][]string{} // by folder
	for _, path := range filesEndingIn(t, "_test.go") {
		folder := filepath.Dir(path)
		declared[folder] = append(declared[folder], captures(`\nfunc ((?:Test|Fuzz)\w+)\(`, read(t, path))...)
	}
	row := regexp.MustCompile("(?m)^\\|.*\\| (`[a-z/`, ]+`) \\|(.*)\\|$")
	rows := row.FindAllStringSubmatch(read(t, mapOfTests), -1)
	if len(rows) == 0 {
		t.Fatal("the page has no table of tests")
	}
	for _, cells := range rows {
		packages, tests := cells[1], cells[2]
		var inPackages []string
		for _, name := range captures("`([a-z/]+)`", packages) {
			inPackages = append(inPackages, declared[filepath.Join(root, name)]...)
		}
		for _, name := range captures(`((?:Test|Fuzz)\w+)`, tests) {
			if !slices.Contains(inPackages, name) {
				t.Errorf("%s has no %s", packages, name)
			}
		}
	}
}

func TestEachRuleThatIsCitedIsStatedOnce(t *testing.T) {
	timesStated := map[string]int{}
	for _, path := range filesEndingIn(t, ".md") {
		if filepath.Dir(path) != root+"/docs/protocol" {
			continue
		}
		for _, rule := range captures(`(?m)^## (R\d+)\. `, read(t, path)) {
			timesStated[rule]++
		}
	}
	for _, path := range slices.Concat(filesEndingIn(t, ".go"), filesEndingIn(t, ".py")) {
		for _, rule := range slices.Compact(captures(`[ (](R[1-9]\d?)\b`, read(t, path))) {
			if timesStated[rule] != 1 {
				t.Errorf("%s cites %s, which the protocol states %d times", path, rule, timesStated[rule])
			}
		}
	}
}
