package fuzz

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// kept makes an allocation escape to the heap.
var kept []byte

func TestOnlyWhatIsInProportionPasses(t *testing.T) {
	const size = 10_000
	pool := sync.Pool{New: func() any { return new([1000 * size]byte) }}
	cases := []struct {
		name   string
		decode func()
		passes bool
	}{
		{"a few copies", func() { kept = make([]byte, 4*size) }, true},
		{"a table that is built once", sync.OnceFunc(func() { kept = make([]byte, 1000*size) }), true},
		{"a hundred bytes for each", func() { kept = make([]byte, 100*size) }, false},
		{"the same, hidden in a pool", func() { pool.Put(pool.Get()) }, false},
	}
	for _, c := range cases {
		err := Limit{}.check(size, c.decode)
		if (err == nil) != c.passes {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

const beGreedy = "FUZZ_BE_GREEDY"

// FuzzGreedy is a decoder that believes a length, but only when the next test runs it.
func FuzzGreedy(f *testing.F) {
	f.Add([]byte{200})
	Run(f, func(_ *testing.T, input []byte) {
		if len(input) > 0 && os.Getenv(beGreedy) != "" {
			kept = make([]byte, int(input[0])<<12)
		}
	})
}

func TestAGreedyDecoderFailsItsFuzzer(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=FuzzGreedy")
	cmd.Env = append(os.Environ(), beGreedy+"=yes")
	output, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "an input of 1 bytes allocated") {
		t.Errorf("the fuzzer ended with %v:\n%s", err, output)
	}
}

func TestNoFuzzerForgetsTheLimit(t *testing.T) {
	files := token.NewFileSet()
	err := filepath.WalkDir("../../..", func(name string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(name, "_test.go") {
			return nil // errors too, since other tests make and remove folders meanwhile
		}
		file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			selector, ok := node.(*ast.SelectorExpr)
			if ok && selector.Sel.Name == "Fuzz" {
				t.Errorf("%s: call fuzz.Run(f, target) of internal/lab/fuzz in place of f.Fuzz(target)", files.Position(node.Pos()))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if files.Base() == 1 {
		t.Error("no test file was found")
	}
}
