//go:build integration && !race

package operator

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
)

// The package goes into a root of its own, and its scripts touch nothing outside that.
func TestTheDebInstallsUpgradesAndLeavesTheKeys(t *testing.T) {
	t.Parallel()
	dir, root := t.TempDir(), t.TempDir()
	must(t, os.MkdirAll(filepath.Join(root, "var/lib/dpkg"), 0o755))
	dpkg := func(args ...string) {
		own := []string{"--root", root, "--log", filepath.Join(dir, "log"), "--force-script-chrootless", "--force-not-root", "--force-depends", "--refuse-downgrade"}
		tool(t, "", "dpkg", append(own, args...)...)
	}
	install := func(program, version string) {
		deb := filepath.Join(dir, version+".deb")
		tool(t, "", "../scripts/package", program, runtime.GOARCH, version, deb)
		dpkg("--install", deb)
	}
	installed := filepath.Join(root, "usr/bin/shardwitness")
	keys := filepath.Join(root, "etc/shardwitness/keys.json")

	// dpkg passes over a package that it takes for an older one.
	standIn := filepath.Join(dir, "stand-in")
	for _, version := range []string{"v0.0.0-99-gfff", "v0.0.0-100-g000", "v1.2.0-rc1", "v1.2.0-rc1-3-gabc", "v1.2.0", "v1.2.0-5-gabc-dirty"} {
		must(t, os.WriteFile(standIn, []byte(version), 0o600))
		install(standIn, version)
		if got := readFile(t, installed); got != version {
			t.Fatalf("%s is installed, and not %s", got, version)
		}
	}
	must(t, os.WriteFile(keys, []byte("secret"), 0o600))
	install(labtest.Programs(t).Shardwitness(), "v1.10.0")
	if out := tool(t, "", installed, "--version"); !strings.Contains(out, "shardwitness") {
		t.Errorf("the program says %q", out)
	}

	users := "\n" + readFile(t, root, "etc/passwd")
	for _, name := range units {
		unit := readFile(t, root, "usr/lib/systemd/system", name)
		user := settingsOf(unit, "User")[0]
		if !strings.HasPrefix(settingsOf(unit, "ExecStart")[0], "/usr/bin/shardwitness ") || !strings.Contains(users, "\n"+user+":") {
			t.Errorf("the program or the user of %s is not there. The users are:%s", name, users)
		}
	}

	dpkg("--purge", "shardwitness")
	if _, err := os.Stat(installed); err == nil || readFile(t, keys) != "secret" {
		t.Error("a purge must remove the program, and leave the keys")
	}
}
