//go:build integration

package operator

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardwitness/shardwitness/internal/identity"
	"github.com/shardwitness/shardwitness/internal/lab/cluster"
	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// A provisioner runs the real commands against a cluster of real processes.
type provisioner struct {
	*cluster.Cluster
	t   *testing.T
	dir string
}

func newProvisioner(t *testing.T) *provisioner {
	t.Parallel()
	p := &provisioner{Cluster: labtest.Create(t), t: t, dir: t.TempDir()}
	_, err := p.EnsureRelays(2)
	must(t, err)
	return p
}

// run repeats a command for as long as it says to try again, and returns what it has printed.
func (p *provisioner) run(stdin []byte, args ...string) []byte {
	var out labtest.Output
	_ = eventually(func() error {
		out = labtest.Run(p.t, bytes.NewReader(stdin), p.Programs.Shardwitness(), args...)
		if out.Exit == 3 {
			return fmt.Errorf("%s", out.Stderr)
		}
		return nil
	})
	if out.Exit != 0 {
		p.t.Errorf("%s exits with %d: %s", args, out.Exit, out.Stderr)
	}
	return out.Stdout
}

func (p *provisioner) as(identity string, stdin []byte, args ...string) []byte {
	return p.run(stdin, append(args, "--cluster", p.File(), "--identity", identity)...)
}

func (p *provisioner) registrar() string { return filepath.Join(p.dir, "registrar") }

func (p *provisioner) currentFile() string { return filepath.Join(p.Authority(), "cluster.json") }

// amend runs a command of the authority's, and publishes its file.
func (p *provisioner) amend(stdin []byte, args ...string) []byte {
	printed := p.run(stdin, append(args, "--authority", p.Authority())...)
	p.run(nil, "publish", "--cluster", filepath.Join(p.Authority(), "cluster.json"), "--identity", p.Investigator(), "--timeout", "2m")
	return printed
}

func (p *provisioner) delegate() {
	request := p.run(nil, "keygen", "registrar", "provisioning", "--identity", p.registrar())
	grant := p.amend(request, "delegate", "--hosts", "web-*", "--days", "9", "-")
	must(p.t, os.WriteFile(p.File(), []byte(readFile(p.t, p.Authority(), "cluster.json")), 0o644))
	p.as(p.registrar(), grant, "install", "-")
}

// live gives a host new keys, and has it save some text.
func (p *provisioner) live(host string, life int, text string) {
	dir := filepath.Join(p.dir, fmt.Sprint(host, "-", life))
	request := p.run(nil, "keygen", "host", host, "--identity", dir, "--cluster", p.currentFile())
	p.as(dir, p.as(p.registrar(), request, "registrar", "reinstall", "-"), "install", "-")
	p.as(dir, []byte(text), "emit", "--timeout", "5m")
}

func (p *provisioner) expectRebuilt(host, want string, flags ...string) {
	got := p.as(p.Investigator(), nil, append([]string{"rebuild", host, "--format", "raw"}, flags...)...)
	if string(got) != want {
		p.t.Errorf("%s comes back with %d bytes, and had saved %d", host, len(got), len(want))
	}
}

// Three hosts are reinstalled again and again, and write in each life. First three servers lie. Then two do, and a third loses its disk.
func TestHostsComeAndGoAmidLiarsAndANewDisk(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	must(t, p.StartHostile(t.Context(), "mixed", 0, 4, 8))

	var saved [3]strings.Builder
	var lives atomic.Int64
	var churning sync.WaitGroup
	defer churning.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range saved {
		churning.Go(func() {
			for life := 1; ctx.Err() == nil && !t.Failed(); life++ {
				var text strings.Builder
				for entry := range 2000 {
					fmt.Fprintf(&text, "entry %d of life %d of host %d\n", entry, life, i)
				}
				p.live(fmt.Sprint("web-", i), life, text.String())
				saved[i].WriteString(text.String())
				lives.Add(1)
			}
		})
	}
	awaitMoreLives := func() {
		for wanted := lives.Load() + 2*int64(len(saved)); lives.Load() < wanted && !t.Failed(); {
			must(t, cluster.Sleep(ctx, 50*time.Millisecond))
		}
	}
	awaitMoreLives()
	must(t, p.Wipe(8))
	must(t, p.Start(t.Context(), 8))
	awaitMoreLives()
	stop()
	churning.Wait()

	must(t, p.WaitReady(t.Context(), 8))
	for i := range saved {
		p.as(p.registrar(), nil, "registrar", "retire", fmt.Sprint("web-", i))
		p.expectRebuilt(fmt.Sprint("web-", i), saved[i].String())
	}
	t.Logf("%d lives", lives.Load())
}

// The relays and the host have the full file, and must learn of the longer ones from the network.
func TestAServerIsRekeyedAlthoughTheClusterFileIsFull(t *testing.T) {
	p := newProvisioner(t)
	authority, err := identity.Load(p.Authority())
	must(t, err)
	current, err := identity.LoadCluster(p.File())
	must(t, err)
	full := current.Successor()
	const bytesForEach = 258
	for i := range (trust.MaxClusterSize - len(current.Marshal()) - 200) / bytesForEach {
		full.RevokedHolders = append(full.RevokedHolders, fmt.Sprintf("%0250d", i))
	}
	must(t, full.Sign(authority.Link()))
	must(t, os.WriteFile(p.File(), full.Marshal(), 0o644))
	must(t, os.WriteFile(filepath.Join(p.Authority(), "cluster.json"), full.Marshal(), 0o644))
	must(t, p.Up(t.Context()))
	p.delegate()

	must(t, p.Stop(3))
	request := p.run(nil, "keygen", "server", p.serverName(3), "--rekey", "--identity", p.Identity(3))
	p.run(request, "rekey", "3", "-", "--authority", p.Authority())
	rekeyed := readFile(t, p.Authority(), "cluster.json")
	if len(rekeyed) <= wire.MaxWelcome {
		t.Fatalf("the file has only %d bytes", len(rekeyed))
	}
	must(t, os.WriteFile(filepath.Join(p.Data(3), "cluster.json"), []byte(rekeyed), 0o644))
	must(t, p.Start(t.Context(), 3))
	p.amend(nil, "revoke", "investigator", "alice", "--forgotten")

	must(t, p.WaitReady(t.Context(), 0, 1, 2, 4, 5, 6))
	must(t, p.Stop(7, 8, 9)) // so nothing is saved without the new key
	p.live("web-1", 1, "after the breach\n")
	evidence := filepath.Join(p.dir, "evidence")
	p.expectRebuilt("web-1", "after the breach\n", "--evidence", evidence)
	p.run(nil, "verify", "--cluster", p.File(), evidence)
	second := labtest.Run(t, nil, "/usr/bin/python3", "-B", filepath.Join(repository, "verifier", "verify.py"), evidence, "--cluster", p.File())
	if second.Exit != 0 {
		t.Errorf("the second verifier says: %s", second.Stderr)
	}
}

func (p *provisioner) serverName(n int) string {
	id, err := identity.Load(p.Identity(n))
	must(p.t, err)
	return id.Name
}

func TestBothVerifiersNameTheRegistrarOfAnExhibit(t *testing.T) {
	p := newProvisioner(t)
	must(t, p.Up(t.Context()))
	p.delegate()
	p.live("web-1", 1, "one entry\n")
	exhibit := filepath.Join(p.dir, "exhibit")
	p.as(p.Investigator(), nil, "exhibit", "--case", "1", "--out", exhibit, "web-1/1:1")

	expectSaid := func(isRevoked bool) {
		for _, verifier := range [][]string{{p.Programs.Shardwitness(), "verify"}, {"/usr/bin/python3", "-B", filepath.Join(repository, "verifier", "verify.py")}} {
			out := labtest.Run(t, nil, verifier[0], append(verifier[1:], exhibit, "--cluster", filepath.Join(p.Authority(), "cluster.json"))...)
			said := string(out.Stderr)
			if out.Exit != 0 || !strings.Contains(said, "registrar provisioning") || strings.Contains(said, "revoked") != isRevoked {
				t.Errorf("%s exits with %d, and says: %s", verifier, out.Exit, said)
			}
		}
	}
	expectSaid(false)
	p.amend(nil, "revoke", "registrar", "provisioning")
	expectSaid(true)
}
