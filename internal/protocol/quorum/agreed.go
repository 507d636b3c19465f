package quorum

import (
	"cmp"
	"iter"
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
	drafts := map[*Checked]*draft{}
	for first, end := range runsOf(receipts) {
		for _, r := range receipts[first] {
			if drafts[r.checked] == nil {
				drafts[r.checked] = &draft{checked: r.checked}
			}
			drafts[r.checked].covered += end - first
		}
	}

	var chosen []*draft
	for first, end := range runsOf(receipts) {
		for _, c := range chooseFour(receipts[first], drafts) {
			d := c.draft
			if d.leaves == nil {
				d.leaves = make([]VouchedLeaf, 0, d.covered)
				chosen = append(chosen, d)
			}
			for name := first; name < end; name++ {
				d.leaves = append(d.leaves, VouchedLeaf{Leaf: d.checked.leafOf(receipts[name][c.place].index), Name: name})
			}
		}
	}

	vouchers := make([]Voucher, len(chosen))
	var merger merkle.Merger
	for i, d := range chosen {
		vouchers[i] = d.finish(receipts, &merger)
	}
	return vouchers
}

// runsOf yields where each run of records begins and ends whose receipts are of the same commits, as those of a parcel are.
func runsOf(receipts [][]Receipt) iter.Seq2[int, int] {
	isOfSameCommit := func(a, b Receipt) bool { return a.checked == b.checked }
	return func(yield func(first, end int) bool) {
		first := 0
		for end := 1; end <= len(receipts); end++ {
			if end < len(receipts) && slices.EqualFunc(receipts[first], receipts[end], isOfSameCommit) {
				continue
			}
			if !yield(first, end) {
				return
			}
			first = end
		}
	}
}

func chooseFour(ofRecord []Receipt, drafts map[*Checked]*draft) [disperse.Needed]choice {
	latest := fourthTime(ofRecord) + lateAfter.Microseconds()
	choices := make([]choice, 0, disperse.Servers)
	for place, r := range ofRecord {
		c := choice{draft: drafts[r.checked], place: place}
		if r.checked.commit.Time <= latest {
			c.worth = c.covered
		}
		choices = append(choices, c)
	}
	slices.SortFunc(choices, byPreference)
	return [disperse.Needed]choice(choices)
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

// A choice is one of a record's receipts.
type choice struct {
	*draft
	place int // among those
	worth int // the records that its commit covers, or zero if it is late
}

func byPreference(a, b choice) int {
	return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(a.checked.commit.Server, b.checked.commit.Server))
}

// A draft is a commit that may become a voucher.
type draft struct {
	checked *Checked
	covered int           // records
	leaves  []VouchedLeaf // of those for which it is chosen
}

func (d *draft) finish(receipts [][]Receipt, merger *merkle.Merger) Voucher {
	slices.SortFunc(d.leaves, func(a, b VouchedLeaf) int { return cmp.Compare(a.Leaf, b.Leaf) })
	for _, l := range d.leaves {
		merger.Add(l.Leaf)
	}
	var path [16]chain.Hash // enough for chain.MaxCommit leaves
	proof := merger.Merge(int(d.checked.commit.Size), func(i int) []chain.Hash {
		ofRecord := receipts[d.leaves[i].Name]
		place := slices.IndexFunc(ofRecord, func(r Receipt) bool { return r.checked == d.checked })
		return d.checked.appendPath(path[:0], ofRecord[place].index)
	})
	return Voucher{Commit: d.checked.commit, Leaves: d.leaves, Proof: proof}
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
