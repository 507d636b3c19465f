package fleet

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardwitness/shardwitness/internal/protocol/chain"
	"github.com/shardwitness/shardwitness/rebuild"
)

// A round's receipts are joined from the disks of hosts that were broken into. So nothing in them
// may end the round, or take anything from another host. What cannot be used is left out,
// and the summary says so. A thief gains nothing by that, since he could have deleted his file.

// joinedReceipts is the receipts of a round, by host.
type joinedReceipts struct {
	byHost     map[string][]*chain.LastSaved
	unreadable int      // blocks
	uncovered  []string // hosts that have receipts, and that the grant does not cover
}

func readReceipts(file []byte, investigator *rebuild.Investigator) (*joinedReceipts, error) {
	byHost, unreadable := chain.SalvageReceiptsFile(file)
	if file != nil && len(byHost) == 0 {
		return nil, errors.New("found no receipts: join the receipts.pem files from the hosts' identity folders")
	}
	j := &joinedReceipts{byHost: byHost, unreadable: unreadable}
	for _, host := range j.hosts() {
		if !investigator.Covers(host) {
			j.uncovered = append(j.uncovered, host)
			delete(byHost, host)
		}
	}
	return j, nil
}

func (j *joinedReceipts) hosts() []string { return slices.Sorted(maps.Keys(j.byHost)) }

// fileOf returns one host's blocks, or nil.
func (j *joinedReceipts) fileOf(host string) (file []byte) {
	for _, saved := range j.byHost[host] {
		file = append(file, saved.PEM()...)
	}
	return file
}

// ReceiptWarnings says in sentences which receipts the round has done without.
func (s *Summary) ReceiptWarnings() (warnings []string) {
	const effect = "A tail that was cut off can then pass for an end."
	if s.UnreadableReceipts > 0 {
		warnings = append(warnings, fmt.Sprintf("Blocks of the receipts cannot be read, and were left out: %d. %s", s.UnreadableReceipts, effect))
	}
	if len(s.UnusedReceipts) > 0 {
		warnings = append(warnings, fmt.Sprintf("Receipts that are false, or outside the grant, were left out for: %s. %s", FirstHosts(s.UnusedReceipts), effect))
	}
	return warnings
}

// accountIn adds to a summary what was left out before any host was rebuilt.
func (j *joinedReceipts) accountIn(s *Summary) {
	s.UnreadableReceipts = j.unreadable
	s.UnusedReceipts = append(s.UnusedReceipts, j.uncovered...)
	slices.Sort(s.UnusedReceipts)
}
