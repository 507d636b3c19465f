package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// An entry is one file of the journal. Its first paragraph is its title.
type entry struct {
	name       string
	paragraphs []string
}

// readEntries reads the pages of a folder, apart from its index.
func readEntries(dir string) ([]entry, error) {
	paths, err := filepath.Glob(dir + "/*.md")
	if err != nil {
		return nil, err
	}
	var entries []entry
	for _, path := range paths {
		if filepath.Base(path) == "README.md" {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		paragraphs := strings.Split(strings.TrimSpace(string(text)), "\n\n")
		if len(paragraphs) < 2 || !strings.HasPrefix(paragraphs[0], "# ") {
			return nil, fmt.Errorf("%s needs a title, and then some text", path)
		}
		entries = append(entries, entry{filepath.Base(path), paragraphs})
	}
	return entries, nil
}

// field returns, on one line, the rest of the first paragraph that begins with a label in bold.
func (e entry) field(label string) string {
	for _, paragraph := range e.paragraphs {
		if rest, found := strings.CutPrefix(paragraph, "**"+label+".**"); found {
			return strings.Join(strings.Fields(rest), " ")
		}
	}
	return ""
}

func (e entry) kind() string { return strings.TrimSuffix(e.field("Kind"), ".") }
func (e entry) part() string { return strings.TrimSuffix(e.field("Part"), ".") }

// subject is the entry's line in its index.
func (e entry) subject() string {
	return cmp.Or(strings.TrimSuffix(e.field("Subject"), "."), strings.TrimPrefix(e.paragraphs[0], "# "))
}

// status says whether a decision still stands. One that does not say does.
func (e entry) status() string { return cmp.Or(strings.TrimSuffix(e.field("Status"), "."), "Stands") }

var firstWord = regexp.MustCompile(`^\w*`)

// state is the first word after a bug's title.
func (e entry) state() string { return firstWord.FindString(e.paragraphs[1]) }

// localLink matches the target of a link to a file of the repository, and the anchor after it.
var localLink = regexp.MustCompile(`\]\(([^)#:\s]*)(#[^)\s]*)?\)`)

// rebaseLinks returns text with its links changed for a move from one folder to another.
func rebaseLinks(text, from, to string) string {
	return localLink.ReplaceAllStringFunc(text, func(link string) string {
		match := localLink.FindStringSubmatch(link)
		target, _ := filepath.Rel(to, filepath.Join(from, match[1])) // which cannot fail for two paths from one root
		return "](" + target + match[2] + ")"
	})
}
