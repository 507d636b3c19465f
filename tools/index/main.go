// Command index writes the pages that are lists of other files: docs/known-issues.md and the journal's
// two indexes. It fails if the open bugs and the marked tests disagree. Run it from the root of the repository.
package main

import (
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
)

// kinds are the kinds of open bugs, worst first.
var kinds = []string{
	"Saved entries can be lost",
	"Lines can be lost before they are sealed",
	"A verdict can mislead, or say less than it could",
	"Security",
	"Writes can stop",
	"Servers, repair and rebuilds can stall",
	ofTheTests,
}

// ofTheTests is the kind that users do not meet, so only the journal's index has it.
const ofTheTests = "The tests can miss a bug, or fail by chance"

// parts are the parts of the journal's index. A decision that names none comes last.
var parts = []string{"The protocol", "Saving", "Keeping", "Rebuilding", "Doubting", ""}

// validStatus matches what a decision may say of itself. One that is replaced links to what took its place.
var validStatus = regexp.MustCompile(`^(Stands|Record|(Replaced|Partly replaced) by \[.+\))$`)

const generated = "<!-- Written by `make index` from the files in journal/. Edit those. -->\n\n"

func main() {
	log.SetFlags(0)
	pages, err := makePages(".")
	if err != nil {
		log.Fatal(err)
	}
	for name, text := range pages {
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

// makePages returns what each generated page should say, by its path from the root.
func makePages(root string) (map[string]string, error) {
	decisions, err := readEntries(root + "/journal")
	if err != nil {
		return nil, err
	}
	for _, decision := range decisions {
		if !slices.Contains(parts, decision.part()) {
			return nil, fmt.Errorf("journal/%s: its **Part.** must be one of %q", decision.name, parts)
		}
		if !validStatus.MatchString(decision.status()) {
			return nil, fmt.Errorf(`journal/%s: its **Status.** must be "Stands", "Record", or "Replaced by" or "Partly replaced by" and links`, decision.name)
		}
	}
	bugs, err := readEntries(root + "/journal/bugs")
	if err != nil {
		return nil, err
	}
	for _, bug := range bugs {
		if err := checkBug(bug); err != nil {
			return nil, fmt.Errorf("journal/bugs/%s: %w", bug.name, err)
		}
	}
	marked, err := markedTests(root)
	if err != nil {
		return nil, err
	}
	if err := checkMarks(inState(bugs, "Open"), marked); err != nil {
		return nil, err
	}
	return map[string]string{
		"docs/known-issues.md":   knownIssues(inState(bugs, "Open")),
		"journal/README.md":      decisionIndex(decisions),
		"journal/bugs/README.md": bugIndex(bugs),
	}, nil
}

func checkBug(bug entry) error {
	switch bug.state() {
	case "Fixed", "Limit":
		return nil
	case "Open":
		if !slices.Contains(kinds, bug.kind()) {
			return fmt.Errorf("its **Kind.** must be one of %q", kinds)
		}
		if bug.field("Effect") == "" || bug.field("Shown by") == "" {
			return fmt.Errorf("an open bug needs the paragraphs **Effect.** and **Shown by.**")
		}
		if bug.kind() != ofTheTests && bug.field("What to do") == "" {
			return fmt.Errorf("a bug that users can meet needs the paragraph **What to do.**")
		}
		return nil
	}
	return fmt.Errorf("the paragraph after its title must begin with Open, Fixed or Limit")
}

func inState(bugs []entry, state string) []entry {
	return slices.DeleteFunc(slices.Clone(bugs), func(bug entry) bool { return bug.state() != state })
}

func knownIssues(open []entry) string {
	var page strings.Builder
	page.WriteString(generated + `# Known issues

These bugs are open, with the worst kinds first. Each link leads to the cause, the [promises](promises.md) that are broken, and the test.
[The limits](limits.md) say what cannot be known, and [the figures](performance.md) which targets are missed.
`)
	for _, kind := range kinds {
		heading := "\n## " + kind + "\n\n| What happens | What to do |\n|---|---|\n"
		for _, bug := range open {
			if bug.kind() != kind || kind == ofTheTests {
				continue
			}
			cell := func(label string) string { return rebaseLinks(bug.field(label), "journal/bugs", "docs") }
			fmt.Fprintf(&page, "%s| %s [More](../journal/bugs/%s). | %s |\n", heading, cell("Effect"), bug.name, cell("What to do"))
			heading = ""
		}
	}
	return page.String()
}

func decisionIndex(decisions []entry) string {
	var page strings.Builder
	page.WriteString(generated + `# The journal

One file for each decision: the problem, the options with their numbers, what was chosen, and the guesses that were wrong.
Figures are those of the day on which they were taken, often on a busy machine. [docs/performance.md](../docs/performance.md)
has the published ones. *Full size* is 40,000 hosts and two million entries a second, kept for 90 days.
[Each bug](bugs/README.md) has a file too.

The last column says whether a decision still stands. A *record* decides nothing: it has the figures or the checks of one commit.
`)
	for _, part := range parts {
		ofPart := slices.DeleteFunc(slices.Clone(decisions), func(decision entry) bool { return decision.part() != part })
		if part == "" {
			part = "Other decisions"
		}
		writeDecisions(&page, part, ofPart)
	}
	return page.String()
}

func bugIndex(bugs []entry) string {
	var page strings.Builder
	page.WriteString(generated + `# Bugs

One file for each: how it showed, its cause, the fix and its cost, and its test. [early-bugs.md](../early-bugs.md) has the earlier ones.
`)
	writeBugs(&page, "Open, in whole or in part", inState(bugs, "Open"))
	writeBugs(&page, "Limits of what can be known", inState(bugs, "Limit"))
	writeBugs(&page, "Fixed", inState(bugs, "Fixed"))
	return page.String()
}

func writeDecisions(page *strings.Builder, heading string, decisions []entry) {
	if len(decisions) == 0 {
		return
	}
	fmt.Fprintf(page, "\n| %s | | Status |\n|---|---|---|\n", heading)
	for _, decision := range decisions {
		fmt.Fprintf(page, "| [%s](%[1]s) | %s | %s |\n", decision.name, decision.subject(), decision.status())
	}
}

func writeBugs(page *strings.Builder, heading string, entries []entry) {
	if len(entries) == 0 {
		return
	}
	fmt.Fprintf(page, "\n| %s | |\n|---|---|\n", heading)
	for _, e := range entries {
		fmt.Fprintf(page, "| [%s](%[1]s) | %s |\n", e.name, e.subject())
	}
}
