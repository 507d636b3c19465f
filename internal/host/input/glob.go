package input

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// A glob is an absolute path that may have *, ? and [] in any of its names. Each of those also matches
// itself, so a file that has such a character in its name can still be followed.
type glob string

const wildcards = `*?[`

func (g glob) isPattern() bool {
	hasWildcard := func(name string) bool {
		return strings.ContainsAny(name, "*?") || strings.Contains(name, "[") && bracketsInName.MatchString(name)
	}
	return slices.ContainsFunc(g.names(), hasWildcard)
}

func (g glob) names() []string { return strings.Split(string(g), "/")[1:] }

func matchesName(pattern, name string) bool {
	translated, _ := translateBrackets(pattern) // check has refused what cannot be translated
	isMatch, _ := filepath.Match(translated, name)
	return isMatch || name == pattern
}

// isHiddenFrom reports whether a name begins with a dot that the pattern does not have. As in the
// shell, no wildcard finds such a file. It is still followed if it has a position.
func isHiddenFrom(pattern, name string) bool {
	return strings.HasPrefix(name, ".") && !strings.HasPrefix(strings.TrimPrefix(pattern, `\`), ".")
}

// alternatives fits what only some shells expand, such as {a,b}, {1..9}, @(a|b) and !(a).
var alternatives = regexp.MustCompile(`(^|[^\\])(\{.*(,|\.\.).*\}|[!@+*?]\(.*\))`)

// check refuses a pattern that would not mean here what it means in a shell.
func (g glob) check() error {
	if slices.Contains(g.names(), "**") {
		return errors.New("** does not reach into all folders here: give a pattern for each depth, such as */*.log")
	}
	if alternatives.MatchString(string(g)) {
		return errors.New("braces and parentheses are not expanded here: give a pattern for each case, or put a backslash before one that is part of the name")
	}
	for _, name := range g.names() {
		translated, err := translateBrackets(name)
		if err == nil {
			_, err = path.Match(translated, "") // unlike filepath's, it looks at all of a pattern
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// packedEndings are those of files that have no lines. They come from logs that were read before they were packed.
var packedEndings = []string{".gz", ".bz2", ".xz", ".zst", ".lz4", ".zip"}

func isPacked(path string) bool { return slices.Contains(packedEndings, filepath.Ext(path)) }

func (g glob) matches(path string) bool {
	if !g.isPattern() {
		return path == string(g)
	}
	return !isPacked(path) && slices.EqualFunc(g.names(), glob(path).names(), matchesName)
}

// finds reports whether expand would return a path.
func (g glob) finds(path string) bool {
	isShown := func(pattern, name string) bool { return !isHiddenFrom(pattern, name) }
	return g.matches(path) && slices.EqualFunc(g.names(), glob(path).names(), isShown)
}

// hasLogsIn reports whether the files of a folder can match.
func (g glob) hasLogsIn(folder string) bool { return glob(filepath.Dir(string(g))).matches(folder) }

// root returns the folder that all matches are under.
func (g glob) root() string {
	return filepath.Dir(string(g)[:strings.IndexAny(string(g), wildcards)] + "x")
}

// expand returns the paths that match at present, and why there may be more. filepath.Glob would not say that.
// It also returns the folders in which it has looked for them, at any depth.
func (g glob) expand(c *folders) (paths, searched []string, trouble error) {
	paths = []string{g.root()}
	rest := strings.TrimPrefix(strings.TrimPrefix(string(g), g.root()), "/")
	for depth, pattern := range strings.Split(rest, "/") {
		var next []string
		for _, folder := range paths {
			names, err := c.names(folder)
			isNoFolder := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
			if depth == 0 || !isNoFolder {
				trouble = cmp.Or(trouble, err)
			}
			for _, name := range names {
				if matchesName(pattern, name) && !isHiddenFrom(pattern, name) {
					next = append(next, filepath.Join(folder, name))
				}
			}
			if len(next) > mostSearchedNames {
				trouble = errTooManyLogs
				break
			}
		}
		searched = append(searched, paths...)
		paths = next
	}
	return slices.DeleteFunc(paths, func(path string) bool { return isPacked(path) }), searched, trouble
}

// logOf returns the matching path of which a given one is a rotated name, or else nothing.
func (g glob) logOf(path string) string {
	for end := len(path) - 1; path[end] != '/'; end-- {
		if isSuffixOfRotation(path[end:]) && g.finds(path[:end]) {
			return path[:end]
		}
	}
	return ""
}

// givenPaths are all that the emitter is to follow.
type givenPaths struct {
	files    []string
	patterns []glob
}

func (g *givenPaths) add(path string) {
	if glob(path).isPattern() {
		g.patterns = append(g.patterns, glob(path))
	} else {
		g.files = append(g.files, path)
	}
}

// patternOf returns the pattern that a path is followed by: the first that matches, unless the path is given itself.
func (g *givenPaths) patternOf(path string) glob {
	i := slices.IndexFunc(g.patterns, func(p glob) bool { return p.finds(path) })
	if isHidden := strings.Contains(path, "/."); i < 0 && isHidden {
		i = slices.IndexFunc(g.patterns, func(p glob) bool { return p.matches(path) })
	}
	if i < 0 || slices.Contains(g.files, path) {
		return ""
	}
	return g.patterns[i]
}

// has reports whether a path is followed as it is spelled.
func (g *givenPaths) has(path string) bool {
	return g.patternOf(path) != "" || slices.Contains(g.files, path)
}

// finds is has without the hidden files of patterns.
func (g *givenPaths) finds(path string) bool {
	return slices.Contains(g.files, path) || slices.ContainsFunc(g.patterns, func(p glob) bool { return p.finds(path) })
}

// covers reports whether a path is that of a log of its own, by whatever links it reaches its folder.
func (g *givenPaths) covers(path string) bool {
	isIt := func(file string) bool {
		return filepath.Base(file) == filepath.Base(path) && isSameFolder(filepath.Dir(file), filepath.Dir(path))
	}
	return g.patternOf(path) != "" || slices.ContainsFunc(g.files, isIt)
}

// isSameFolder reports whether two paths lead to one folder at present, by whatever links or mounts.
func isSameFolder(a, b string) bool {
	if a == b {
		return true
	}
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
