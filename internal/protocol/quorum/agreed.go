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
//
// Whoever counts only four must know which keys are in force, and so must have heard six peers (R16). A server
// that hears five, as after the loss of a site of four, counts all seven instead. To forge those takes seven
// keys that it has not seen retired. Whoever has so many could as well pose as six of its peers.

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

// Vouch returns vouchers that have all the receipts of some records. Any three of a record's seven
// signers may get new keys before it is shown, so none is left out.
//
// CheckVouchers stops once it has enough, so their order matters. Those that cover the most records come first,
// or a liar that signs each record apart would have a signature checked for each. Those that are dated
// well after four others come last, since the receipts that are counted date the record.
func Vouch(receipts [][]Receipt) []Voucher {
	var drafts []*draft
	draftOf := map[*Checked]*draft{}
	for first, end := range runsOf(receipts) {
		latest := fourthTime(receipts[first]) + lateAfter.Microseconds()
		for place, r := range receipts[first] {
			d := draftOf[r.checked]
			if d == nil {
				d = &draft{checked: r.checked}
				draftOf[r.checked] = d
				drafts = append(drafts, d)
			}
			d.isLate = d.isLate || r.checked.commit.Time > latest
			for name := first; name < end; name++ {
				d.leaves = append(d.leaves, VouchedLeaf{Leaf: r.checked.leafOf(receipts[name][place].index), Name: name})
			}
		}
	}
	slices.SortStableFunc(drafts, func(a, b *draft) int { return cmp.Compare(b.worth(), a.worth()) })

	vouchers := make([]Voucher, len(drafts))
	var merger merkle.Merger
	for i, d := range drafts {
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

// A draft is a commit that becomes a voucher.
type draft struct {
	checked *Checked
	leaves  []VouchedLeaf
	isLate  bool
}

// worth is how many records the commit covers, or zero if it is late.
func (d *draft) worth() int {
	if d.isLate {
		return 0
	}
	return len(d.leaves)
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
	needed  int
	signers disperse.Set
	times   [disperse.Quorum]int64 // of the signers, in the order in which they were counted
}

// WasAgreed reports whether enough different servers have signed.
func (v Vouched) WasAgreed() bool { return v.signers.Len() >= v.needed }

// Time returns the fourth earliest time that the signers of an agreed record give. That is no earlier than an honest one's.
func (v Vouched) Time() int64 {
	slices.Sort(v.times[:v.needed])
	return v.times[disperse.Liars]
}

func (v *Vouched) count(commit *chain.Commit) {
	server := int(commit.Server)
	if v.WasAgreed() || v.signers.Has(server) {
		return
	}
	v.times[v.signers.Len()] = commit.Time
	v.signers = v.signers.With(server)
}

// CheckVouchers returns what some vouchers show of each of some marked batches. It needs four signers, or seven: see above.
//
// The caller must have computed the names itself, from the shares. A weak receipt (R52) is for
// another hash, and so does not count. A voucher that fails costs only the names that needed it.
func CheckVouchers(names []chain.Hash, vouchers []Voucher, needed int, commitCounts CommitCheck) []Vouched {
	shown := make([]Vouched, len(names))
	for i := range shown {
		shown[i].needed = needed
	}
	isOutside := func(l VouchedLeaf) bool { return l.Name < 0 || l.Name >= len(names) }
	isOfUse := func(l VouchedLeaf) bool { return !shown[l.Name].WasAgreed() }
	for i := range vouchers {
		v := &vouchers[i]
		if slices.ContainsFunc(v.Leaves, isOutside) || !slices.ContainsFunc(v.Leaves, isOfUse) {
			continue
		}
		root, isWhole := v.root(names)
		if !isWhole || !commitCounts(&v.Commit, root) {
			continue
		}
		for _, l := range v.Leaves {
			shown[l.Name].count(&v.Commit)
		}
	}
	return shown
}

// root returns what v's server must have signed.
func (v *Voucher) root(names []chain.Hash) (root chain.Hash, isWhole bool) {
	positions := make([]int, len(v.Leaves))
	leaves := make([]chain.Hash, len(v.Leaves))
	for i, l := range v.Leaves {
		positions[i], leaves[i] = l.Leaf, names[l.Name]
	}
	return merkle.ClimbScattered(int(v.Commit.Size), positions, leaves, v.Proof)
}
