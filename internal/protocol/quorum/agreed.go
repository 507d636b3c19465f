package quorum

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/internal/protocol/disperse"
	"github.com/shardwitness/shardwitness/internal/protocol/merkle"
	"github.com/shardwitness/shardwitness/internal/protocol/trust"
)

// This file is R47: the receipts of four servers show anyone that a record was agreed.
//
// A server that has lied stays faulty until its key is retired (R36). So at most three of the keys in
// force have ever signed a lie, and one of four signers has stored the record under the rules. Honest servers
// store a marked record only once it is agreed (R9), and no rival of it can be agreed ever after. So receipts
// of any age will do. They stand in for the four peers that serve a record in R15, and rest on the same keys.

// A Voucher is one server's receipts, under one signature, for some of a list of names.
type Voucher struct {
	Commit chain.Commit
	Leaves []VouchedLeaf // in the order of the commit's tree
	Proof  []chain.Hash  // as in merkle.ClimbScattered
}

// A VouchedLeaf says which name of the list stands at one leaf of a commit.
type VouchedLeaf struct {
	Leaf int
	Name int
}

// Vouch returns vouchers that have four receipts for each of some records, given all the receipts of each.
//
// It prefers the commits that cover the most records. A liar that signs each record apart would otherwise
// make the vouchers larger than the shares, and have a signature checked for each. It passes over those
// that are dated well after four others, since the latest of the four dates the record.
func Vouch(receipts [][]Receipt) []Voucher {
	covered := map[*Checked]int{}
	for _, ofRecord := range receipts {
		for _, r := range ofRecord {
			covered[r.checked]++
		}
	}

	var drafts []*draft
	byCommit := map[*Checked]*draft{}
	var choices []choice
	var paths []chain.Hash
	for name, ofRecord := range receipts {
		choices = choices[:0]
		latest := fourthTime(ofRecord) + lateAfter.Microseconds()
		for _, r := range ofRecord {
			c := choice{Receipt: r}
			if r.checked.commit.Time <= latest {
				c.covered = covered[r.checked]
			}
			choices = append(choices, c)
		}
		slices.SortFunc(choices, byPreference)
		for _, r := range choices[:disperse.Needed] {
			d := byCommit[r.checked]
			if d == nil {
				d = &draft{commit: r.checked.commit}
				byCommit[r.checked] = d
				drafts = append(drafts, d)
			}
			start := len(paths)
			var leaf int
			paths, leaf = r.checked.appendPath(paths, r.index)
			d.leaves = append(d.leaves, leafWithPath{VouchedLeaf{Leaf: leaf, Name: name}, paths[start:]})
		}
	}

	vouchers := make([]Voucher, len(drafts))
	for i, d := range drafts {
		vouchers[i] = d.finish()
	}
	return vouchers
}

// lateAfter leaves room for clocks that differ.
const lateAfter = 10 * time.Second

func fourthTime(receipts []Receipt) int64 {
	times := make([]int64, 0, disperse.Servers)
	for _, r := range receipts {
		times = append(times, r.checked.commit.Time)
	}
	slices.Sort(times)
	return times[disperse.Liars]
}

// A choice is a receipt, with the number of records that its commit covers, or zero if it is late.
type choice struct {
	Receipt
	covered int
}

func byPreference(a, b choice) int {
	return cmp.Or(cmp.Compare(b.covered, a.covered), cmp.Compare(a.Server(), b.Server()))
}

// A draft is a voucher whose leaves still have a path each.
type draft struct {
	commit chain.Commit
	leaves []leafWithPath
}

type leafWithPath struct {
	VouchedLeaf
	path []chain.Hash
}

func (d *draft) finish() Voucher {
	slices.SortFunc(d.leaves, func(a, b leafWithPath) int { return cmp.Compare(a.Leaf, b.Leaf) })
	v := Voucher{Commit: d.commit, Leaves: make([]VouchedLeaf, len(d.leaves))}
	positions := make([]int, len(d.leaves))
	paths := make([][]chain.Hash, len(d.leaves))
	for i, l := range d.leaves {
		v.Leaves[i], positions[i], paths[i] = l.VouchedLeaf, l.Leaf, l.path
	}
	v.Proof = merkle.MergePaths(int(d.commit.Size), positions, paths)
	return v
}

// A CommitCheck is CommitCounts under one cluster file. It may remember its answers.
type CommitCheck func(commit *chain.Commit, root chain.Hash) bool

// CommitCounts reports whether a commit is signed over root with its server's current key, and
// names no re-keying that the cluster file lacks.
func CommitCounts(cluster *trust.Cluster, commit *chain.Commit, root chain.Hash) bool {
	return counts(cluster, commit, root)
}

// Vouched is what the vouchers show of one name.
type Vouched struct {
	signers disperse.Set
	// Time is the latest that any signer gives. If the record was agreed, that is no earlier than an honest one's.
	Time int64
}

// WasAgreed reports whether four different servers have signed.
func (v Vouched) WasAgreed() bool { return Believed(v.signers) }

// CheckVouchers returns what some vouchers show of each of some marked batches.
//
// The caller must have computed the names itself, from the shares. A weak receipt (R52) is for
// another hash, and so does not count. A voucher that fails costs only the names that needed it.
func CheckVouchers(names []chain.Hash, vouchers []Voucher, commitCounts CommitCheck) []Vouched {
	shown := make([]Vouched, len(names))
	for i := range vouchers {
		v := &vouchers[i]
		root, isWhole := v.root(names)
		if !isWhole || !commitCounts(&v.Commit, root) {
			continue
		}
		for _, l := range v.Leaves {
			of := &shown[l.Name]
			of.signers = of.signers.With(int(v.Commit.Server))
			of.Time = max(of.Time, v.Commit.Time)
		}
	}
	return shown
}

// root returns what v's server must have signed.
func (v *Voucher) root(names []chain.Hash) (root chain.Hash, isWhole bool) {
	positions := make([]int, len(v.Leaves))
	leaves := make([]chain.Hash, len(v.Leaves))
	for i, l := range v.Leaves {
		if l.Name < 0 || l.Name >= len(names) {
			return chain.Hash{}, false
		}
		positions[i], leaves[i] = l.Leaf, names[l.Name]
	}
	return merkle.ClimbScattered(int(v.Commit.Size), positions, leaves, v.Proof)
}
