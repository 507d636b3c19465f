package operate

import (
	"fmt"

	"github.com/shardwitness/shardwitness/internal/cli/command"
	"github.com/shardwitness/shardwitness/internal/wire"
)

// mostDisksNamed keeps a server that has lost a whole shelf from flooding the table. The JSON has them all.
const mostDisksNamed = 4

type diskStatus struct {
	Path          string `json:"path"`
	State         string `json:"state"`
	NeedsOperator bool   `json:"needs_operator"`
	Free          uint64 `json:"free_bytes"`
	Total         uint64 `json:"size_bytes"`
	Held          uint64 `json:"held_bytes"`
	Lost          uint64 `json:"lost_bytes"`
}

func diskStatuses(disks []wire.Disk) (all []diskStatus) {
	for _, d := range disks {
		all = append(all, diskStatus(d))
	}
	return all
}

// usedOfDisks returns how full the disks that take segments are together. If a server has disks and none does, they count as full.
func usedOfDisks(disks []diskStatus) float64 {
	var free, total float64
	for _, d := range disks {
		if d.State == "ok" || d.State == "full" {
			free += float64(d.Free)
			total += float64(d.Total)
		}
	}
	if total == 0 {
		return command.OneIf(len(disks) > 0)
	}
	return 1 - free/total
}

// describeFreeOnDisks is added to what is free in the data folder.
func (s serverStatus) describeFreeOnDisks() string {
	if len(s.Disks) == 0 {
		return ""
	}
	return fmt.Sprintf(", disks %.0f%%", 100*(1-usedOfDisks(s.Disks)))
}

func (s serverStatus) notesOnDisks() (notes []string) {
	for _, d := range s.Disks {
		note := fmt.Sprintf("disk %s: %s", command.Printable(d.Path), command.Printable(d.State))
		switch {
		case d.Lost > 0:
			notes = append(notes, fmt.Sprintf("%s, with %d bytes to repair", note, d.Lost))
		case d.State == "draining":
			notes = append(notes, fmt.Sprintf("%s, with %d bytes to go", note, d.Held))
		case d.State == "unlisted":
			notes = append(notes, note+", but still needed, so name it with --disk or --drain")
		case d.State != "ok":
			notes = append(notes, note)
		}
	}
	if more := len(notes) - mostDisksNamed; more > 0 {
		notes = append(notes[:mostDisksNamed], fmt.Sprintf("see --json for %d more of its disks", more))
	}
	return notes
}
