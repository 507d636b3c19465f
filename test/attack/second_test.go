//go:build integration

package attack

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/shardwitness/shardwitness/internal/lab/labtest"
	"github.com/shardwitness/shardwitness/test/verifier"
)

// An archive keeps bundles until the end, since starting Python for each would cost more than the attacks.
type archive struct {
	mu           sync.Mutex
	dir, program string
	bundles      map[string][]string // by cluster file
}

func init() {
	a := &archive{bundles: map[string][]string{}}
	keepEvidence, secondOpinion = a.keep, a.compare
}

var notForFileNames = regexp.MustCompile(`\W+`)

func (a *archive) keep(t *testing.T, clusterFile string, bundle []byte) {
	text, err := os.ReadFile(clusterFile)
	check(t, err)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.dir == "" {
		a.program = labtest.Programs(t).Shardwitness()
		a.dir, err = os.MkdirTemp("", "bundles")
		check(t, err)
	}
	cluster := filepath.Join(a.dir, fmt.Sprintf("%x.json", sha256.Sum256(text)))
	name := filepath.Join(a.dir, fmt.Sprintf("%.160s-%.8x", notForFileNames.ReplaceAllString(t.Name(), "_"), sha256.Sum256(bundle)))
	check(t, os.WriteFile(cluster, text, 0o600))
	check(t, os.WriteFile(name, bundle, 0o600))
	a.bundles[cluster] = append(a.bundles[cluster], name)
}

// compare leaves the bundles on disk if the verifiers differ.
func (a *archive) compare() (err error) {
	var running sync.WaitGroup
	for cluster, all := range a.bundles {
		for bundles := range slices.Chunk(all, 100) {
			running.Go(func() {
				agreed, failure := verifier.Compare(context.Background(), a.program, cluster, bundles...)
				a.mu.Lock()
				defer a.mu.Unlock()
				if err = errors.Join(err, failure); failure == nil && testing.Verbose() {
					fmt.Printf("both verifiers agree on %d bundles: %v\n", len(bundles), agreed.Kinds)
				}
			})
		}
	}
	if running.Wait(); err != nil {
		return err
	}
	return os.RemoveAll(a.dir)
}
