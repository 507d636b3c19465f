package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardwitness/shardwitness/internal/glob"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/rebuild"
)

// This file turns what was typed into hosts, and makes sure that those can name folders.

// CompileHosts takes names and globs of hosts.
func CompileHosts(patterns []string) (glob.Set, error) {
	for _, pattern := range patterns {
		if err := trust.CheckPattern(strings.ReplaceAll(pattern, "?", "*")); err != nil {
			return nil, err
		}
	}
	return glob.Compile(patterns)
}

// CheckEachMatches refuses a glob that matches none of all the hosts.
// A mistyped one must not pass for hosts on which nothing was found.
func CheckEachMatches(globs glob.Set, all []string, investigator *rebuild.Investigator) error {
	text, isFound := globs.Unmatched(all)
	if !isFound {
		return nil
	}
	if upTo := investigator.LeftOutUpTo(); !upTo.IsZero() {
		return fmt.Errorf("%q matches no host that 'shardwitness hosts' lists: %s", text, SayLeftOut(upTo))
	}
	return fmt.Errorf("%q matches no host that has written, among those that the grant covers, which are %.200q: 'shardwitness hosts' lists them",
		text, strings.Join(investigator.Patterns(), " "))
}

// ListHosts returns the hosts that match some globs, or all if there are none, and whether seven servers have listed theirs.
func ListHosts(ctx context.Context, investigator *rebuild.Investigator, globs glob.Set) (hosts []string, areAll bool, err error) {
	hosts, areAll, err = investigator.HostNames(ctx)
	if err == nil && areAll {
		err = CheckEachMatches(globs, hosts, investigator)
	}
	return globs.Filter(hosts), areAll, err
}

// namesAndGlobs divides the round's hosts. A plain name is looked for whether or not the servers list it.
func (r Round) namesAndGlobs() (names []string, globs glob.Set, err error) {
	var patterns []string
	for _, host := range r.Hosts {
		if glob.HasWildcard(host) {
			patterns = append(patterns, host)
		} else {
			names = append(names, host)
		}
	}
	globs, err = CompileHosts(patterns)
	return names, globs, err
}

// checkNames refuses hosts that could not each have a folder of their own here. Two whose names differ
// only in case would overwrite each other on most disks of macOS and Windows, and on many portable ones.
func (f *folder) checkNames(hosts []string) error {
	_, err := os.Stat(f.path(strings.ToUpper(hostsDir)))
	ignoresCase := err == nil
	byLowerCase := map[string]string{}
	for _, host := range hosts {
		if !filepath.IsLocal(host) {
			return fmt.Errorf("%q cannot be a folder's name on this system: rebuild that host without --out", host)
		}
		lower := strings.ToLower(host)
		if other := byLowerCase[lower]; other != "" && ignoresCase {
			return fmt.Errorf("%s does not tell %s from %s: rebuild them into different folders", f.dir, host, other)
		}
		byLowerCase[lower] = host
	}
	return nil
}

// GrantWarnings has a sentence if the patterns of a grant leave hosts out.
func GrantWarnings(patterns []string) []string {
	if slices.Contains(patterns, "*") {
		return nil
	}
	return []string{fmt.Sprintf("The grant covers only %.200q: the verdict says nothing of other hosts.", strings.Join(patterns, " "))}
}
