package operator

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/shardwitness/shardwitness/"

// layers lists the product from the bottom up. A package may import only from layers
// below its own. One that is not listed counts as a part of the package around it.
var layers = [][]string{
	{"internal/protocol/codec", "internal/protocol/recording", "internal/gate"},
	{"internal/tune/crc", "internal/tune/lanes", "internal/tune/prefetch", "internal/durable", "internal/flow", "internal/release", "internal/glob", "internal/budget"},
	{"internal/protocol/merkle", "internal/machine"},
	{"internal/protocol/seal", "internal/protocol/disperse", "internal/protocol/parcel"},
	{"internal/protocol/trust"},
	{"internal/protocol/chain", "internal/identity"},
	{"internal/protocol/quorum"},
	{"internal/protocol/conflict", "internal/protocol/expiry"},
	{"internal/protocol/proof", "internal/protocol/agree", "internal/protocol/retiring"},
	{"internal/protocol/catchup"},
	{"internal/protocol/verdict"},
	{"internal/protocol/exhibit"},
	{"internal/wire", "internal/authority", "internal/server/store", "internal/server/lives", "internal/server/beat", "internal/host/spool"},
	{"internal/census"},
	{"internal/server/price", "internal/server/commit", "internal/server/detour", "internal/server/spare", "internal/cutting", "internal/fanout", "internal/fetch"},
	{"internal/server/ledger", "internal/server/repair", "internal/server/replay", "internal/relay/backlog", "internal/registrar", "internal/investigate/gather", "internal/investigate/salvage"},
	{"internal/host/outbound", "internal/host/descriptors", "internal/server/voting", "internal/server/lost", "internal/investigate/watch"},
	{"internal/host/sender", "internal/host/journald", "internal/server/orders"},
	{"internal/host/batching"},
	{"emitter", "internal/server", "internal/relay", "rebuild"},
	{"internal/images", "internal/host/input", "internal/host/setup", "internal/investigate/report", "internal/investigate/export"},
	{"internal/investigate/fleet"},
	{"internal/investigate/search", "internal/investigate/exhibits", "internal/investigate/tail"},
	{"internal/cli/command", "internal/tune/process"},
	{"internal/cli/host", "internal/cli/investigate", "internal/cli/operate", "internal/cli/keys", "internal/cli/authority", "internal/cli/registrar"},
	{"internal/cli"},
	{"cmd/shardwitness"},
}

// isPure reports whether a package decides what is valid, and so may do no I/O and read no clock.
func isPure(pkg string) bool {
	return within(pkg, "internal/protocol") || pkg == "internal/host/outbound" || pkg == "internal/tune/lanes"
}

func within(pkg, dir string) bool { return pkg == dir || strings.HasPrefix(pkg, dir+"/") }

// place returns the layer of the innermost listed package that has pkg, and its name.
func place(pkg string) (layer int, top string) {
	layer = -1
	for i, dirs := range layers {
		for _, dir := range dirs {
			if within(pkg, dir) && len(dir) > len(top) {
				layer, top = i, dir
			}
		}
	}
	return layer, top
}

type goPackage struct {
	path    string
	imports []string
	files   []string
	source  string
}

// list returns this module's packages among those that the arguments select.
func list(t *testing.T, args ...string) (packages []goPackage) {
	t.Helper()
	cmd := exec.Command("go", append([]string{"list", "-f", `{{.ImportPath}};{{join .Imports " "}};{{join .GoFiles " "}}`}, args...)...)
	cmd.Dir = repository
	out, err := cmd.Output()
	must(t, err)
	for line := range strings.Lines(string(out)) {
		line, ours := strings.CutPrefix(line, module)
		if !ours {
			continue
		}
		fields := strings.Split(line, ";")
		p := goPackage{path: fields[0], imports: strings.Fields(fields[1]), files: strings.Fields(fields[2])}
		for _, file := range p.files {
			p.source += readFile(t, repository, p.path, file)
		}
		packages = append(packages, p)
	}
	if len(packages) == 0 {
		t.Fatalf("go list %s found nothing", args)
	}
	return packages
}

// A package of the lab has no layer, so this also keeps attack code out of the product.
func TestImportsRunDownward(t *testing.T) {
	for _, p := range list(t, "-deps", "./cmd/shardwitness", "./emitter", "./rebuild") {
		layer, top := place(p.path)
		if layer < 0 {
			t.Errorf("%s is linked into the product, and has no layer", p.path)
			continue
		}
		for _, imported := range p.imports {
			imported, ours := strings.CutPrefix(imported, module)
			below, importedTop := place(imported)
			if ours && importedTop != top && (below < 0 || below >= layer) {
				t.Errorf("%s imports %s, which is not below it", p.path, imported)
			}
		}
	}
}

func TestOnlyDurableSyncsAndTheCoreIsPure(t *testing.T) {
	for _, p := range list(t, "-deps", "./cmd/shardwitness") {
		if p.path != "internal/durable" {
			forbid(t, p, "unix.Fsync", "unix.Fdatasync", "syscall.Fsync", "syscall.Fdatasync", "O_SYNC", "O_DSYNC")
		}
		if !isPure(p.path) {
			continue
		}
		forbid(t, p, "time.Now(", "time.Since(", "time.Until(")
		for _, imported := range p.imports {
			if slices.ContainsFunc([]string{"os", "net", "log", "syscall", module + "internal/durable"}, func(dir string) bool { return within(imported, dir) }) {
				t.Errorf("%s imports %s", p.path, imported)
			}
		}
	}
}

// The checker would miss a bug in any verifying code that it shared with what it
// checks. One file calls the rebuild under test, and takes only data from the
// product. The others know nothing but the lab's record of what was sent.
func TestTheCheckerStandsApart(t *testing.T) {
	data := []string{"rebuild.Request", "rebuild.Entry", "rebuild.Report", "rebuild.ErrUnknownHost", "trust.Cluster"}
	p := list(t, "./internal/lab/check")[0]
	for _, name := range p.files {
		file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, repository, p.path, name), 0)
		must(t, err)
		allowed := []string{"internal/lab/record", "internal/lab/workload"}
		if name == "product.go" {
			allowed = append(allowed, "rebuild", "internal/protocol/trust")
		}
		for _, spec := range file.Imports {
			if path, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ours && (spec.Name != nil || !slices.Contains(allowed, path)) {
				t.Errorf("%s imports %s", name, path)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.SelectorExpr:
				text := types.ExprString(node)
				if (strings.HasPrefix(text, "rebuild.") || strings.HasPrefix(text, "trust.")) && !slices.Contains(data, text) {
					t.Errorf("%s uses %s", name, text)
				}
				// The cluster's methods could be called without an import.
				if node.Sel.Name == "Cluster" && name != "product.go" {
					t.Errorf("%s uses %s", name, text)
				}
			case *ast.CallExpr:
				if text := types.ExprString(node.Fun); name == "product.go" && productMethod.MatchString(text) {
					t.Errorf("%s calls %s", name, text)
				}
			}
		}
	}
}

var productMethod = regexp.MustCompile(`^(config\.Cluster|server|generation|report)\.|\.(Verif|Valid|Sign)\w*$`)

func forbid(t *testing.T, p goPackage, words ...string) {
	t.Helper()
	for _, word := range words {
		if strings.Contains(p.source, word) {
			t.Errorf("%s uses %s", p.path, word)
		}
	}
}
