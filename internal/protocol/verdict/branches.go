package verdict

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/quorum"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file holds a rebuild to the cluster files that the servers have in force (R34).
//
// A purged stream can look like one that stopped cleanly, and only the order tells them
// apart. Each statement names its server's cluster file, and a fold takes no statement
// without a file that includes that one. So a verdict that rests on a server's word has
// every purge that the server has carried out.

// ErrUnknownFile means that a fold was given a statement without the cluster file that it names.
var ErrUnknownFile = errors.New("a server's statement names a cluster file that is left out")

// ClusterFile takes a signed file of the same cluster. If it supersedes the fold's own, it
// takes that one's place. Its purges count in any case, as far as a join would keep them.
//
// Epochs are proven ahead of the fold, and so always under the file in the parameters.
// See checkKeys for when that matters.
func (f *Fold) ClusterFile(file *trust.Cluster) {
	if f.knowsFile(file.Digest()) {
		return
	}
	f.taken = append(f.taken, file)
	f.files = f.files.With(file)
	f.spareWhatIsHeld()
	f.takePurges(file)
}

// knowsFile reports whether any file that the fold has taken includes one. Those that were replaced
// since count too: nothing makes an authority name all that its earlier files have named.
func (f *Fold) knowsFile(file trust.Digest) bool {
	return slices.ContainsFunc(f.taken, func(taken *trust.Cluster) bool { return taken.Includes(file) })
}

// checkBranch makes the verdict incomplete if an honest server has a file that the fold's
// own does not include. Ours may then list keys that were stolen and retired.
func (f *Fold) checkBranch() {
	var elsewhere disperse.Set
	for server, s := range f.statements {
		if s != nil && !f.files.Own.Includes(s.ClusterDigest) {
			elsewhere = elsewhere.With(server)
		}
	}
	if quorum.Believed(elsewhere) {
		f.outcome.findings.add(Finding{Kind: Unavailable, Detail: sayOtherBranch})
	}
}

// checkKeys makes the verdict incomplete if a file that came later lists other keys than the
// one under which the epochs were proven. True receipts may then have counted for nothing,
// and those of a retired key for something, and receipts decide between rivals (R21).
func (f *Fold) checkKeys() {
	haveSameKeys := func(a, b trust.Server) bool { return slices.Equal(a.Keys, b.Keys) }
	if !slices.EqualFunc(f.params.Cluster.Servers, f.files.Own.Servers, haveSameKeys) {
		f.outcome.findings.add(Finding{Kind: Unavailable, Detail: sayRekeyed})
	}
}

func (f *Fold) branchCaveats() (caveats []string) {
	for _, other := range f.files.Others {
		caveats = append(caveats, fmt.Sprintf("The authority has signed two branches of the cluster file: neither version %d (%s), which the rebuild "+
			"went by, nor version %d (%s) replaces the other. The purges of both were taken into account.",
			f.files.Own.Version, f.files.Own.Digest().Short(), other.Version, other.Digest().Short()))
	}
	return caveats
}
