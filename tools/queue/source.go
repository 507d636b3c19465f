package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
)

// A source is what the queue reads from the test files of one package.
type source struct {
	isSlow   map[string]bool     // by the name of a test
	mentions map[string][]string // of each declared name, the names and the selections in its declaration
}

var slowTag = regexp.MustCompile(`^//go:build .*\bslow\b`)

func readSource(dir string) (*source, error) {
	paths, err := filepath.Glob(dir + "/*_test.go")
	if err != nil {
		return nil, err
	}
	s := &source{isSlow: map[string]bool{}, mentions: map[string][]string{}}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		isSlow := len(file.Comments) > 0 && slowTag.MatchString(file.Comments[0].List[0].Text)
		ast.Inspect(file, func(node ast.Node) bool {
			switch declaration := node.(type) {
			case *ast.FuncDecl:
				s.isSlow[declaration.Name.Name] = isSlow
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
