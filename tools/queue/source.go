package main

import (
	"go/ast"
	"go/build/constraint"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
)

// A source is what the queue reads from the test files of one package.
type source struct {
	builds   map[string]builds   // by the name of a function that is no method
	mentions map[string][]string // of each declared name, the names and the selections in its declaration
}

// builds says which test programs have a function. The one with the tags integration and slow has all that any plain one has.
type builds struct{ untagged, integration, race bool }

func readSource(dir string) (*source, error) {
	paths, err := filepath.Glob(dir + "/*_test.go")
	if err != nil {
		return nil, err
	}
	s := &source{builds: map[string]builds{}, mentions: map[string][]string{}}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		in := builds{
			untagged:    isBuiltWith(file),
			integration: isBuiltWith(file, "integration"),
			race:        isBuiltWith(file, "integration", "race"),
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch declaration := node.(type) {
			case *ast.FuncDecl:
				if declaration.Recv == nil {
					s.builds[declaration.Name.Name] = in
				}
				s.note(declaration.Name.Name, declaration)
				return false
			case *ast.ValueSpec:
				for _, name := range declaration.Names {
					s.note(name.Name, declaration)
				}
			}
			return true
		})
	}
	return s, nil
}

func isBuiltWith(file *ast.File, tags ...string) bool {
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if condition, err := constraint.Parse(comment.Text); err == nil && comment.Pos() < file.Package {
				return condition.Eval(func(tag string) bool { return tag == "linux" || slices.Contains(tags, tag) })
			}
		}
	}
	return true
}

// hasJob reports whether the package still has tests for a job with this label.
func (s *source) hasJob(label string) bool {
	_, isDeclared := s.builds[label]
	return isDeclared || label == wholePackage && len(s.builds) > 0
}

func (s *source) note(name string, declaration ast.Node) {
	for node := range ast.Preorder(declaration) {
		switch node := node.(type) {
		case *ast.Ident:
			s.mentions[name] = append(s.mentions[name], node.Name)
		case *ast.SelectorExpr:
			if left, isName := node.X.(*ast.Ident); isName {
				s.mentions[name] = append(s.mentions[name], left.Name+"."+node.Sel.Name)
			}
		}
	}
}

// startsAPart matches the calls that start a part of the product in the caller's own process.
var startsAPart = regexp.MustCompile(`^(emitter|input|spool|server|store|relay|badrelay|hostile|rebuild|cli)\.(Open|Connect|Verify|New|Run)`)

// runsTheProduct reports whether a test may run a part of the product in its own process. It follows
// names and not types, so it can only err towards yes.
func (s *source) runsTheProduct(test string) bool {
	seen := map[string]bool{test: true}
	for left := []string{test}; len(left) > 0; left = left[1:] {
		for _, name := range s.mentions[left[0]] {
			if startsAPart.MatchString(name) {
				return true
			}
			if !seen[name] {
				seen[name] = true
				left = append(left, name)
			}
		}
	}
	return false
}

// isOnAFakeClock reports whether a test starts such a clock, itself or through one function.
// It looks no further, since a test that is wrongly taken for one would lose its own cores.
func (s *source) isOnAFakeClock(test string) bool {
	return slices.ContainsFunc(s.mentions[test], func(name string) bool {
		_, isFunction := s.builds[name]
		return isFunction && slices.ContainsFunc(s.mentions[name], startsAFakeClock)
	})
}

func startsAFakeClock(name string) bool { return name == "synctest.Test" || name == "repeatable.Test" }
