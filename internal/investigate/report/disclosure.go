package report

import (
	"fmt"

	"github.com/shardwitness/shardwitness/rebuild"
)

// Disclosed says in plain sentences what the evidence of some reports gives away to
// whoever is handed it. It returns nothing if there is no evidence.
func Disclosed(reports ...*rebuild.Report) []string {
	var lives []rebuild.Disclosure
	var total rebuild.Disclosure
	var proven uint64
	kept := false
	for _, r := range reports {
		if r.EvidenceSHA256 == "" {
			continue
		}
		kept = true
		proven += r.Entries
		for _, d := range r.Discloses {
			lives = append(lives, d)
			total.Epochs += d.Epochs
			total.Entries += d.Entries
			total.Elsewhere += d.Elsewhere
			total.Unclosed += d.Unclosed
		}
	}
	if !kept {
		return nil
	}
	if total.Epochs == 0 {
		return []string{"The evidence holds no epoch's secret, and so discloses no entry."}
	}

	first := fmt.Sprintf("The evidence discloses %s to whoever has it", counted(total.Entries, "entry", "entries"))
	if total.Entries > proven {
		first += fmt.Sprintf(", not only the %s that the report counts as proven", number(proven))
	}
	sentences := []string{fmt.Sprintf("%s: it holds %s, whole and with the secret of each.", first, counted(total.Epochs, "epoch", "epochs"))}
	if len(reports) == 1 {
		for _, d := range lives {
			if d.First != 0 {
				sentences = append(sentences, fmt.Sprintf("In life %d those epochs lie between the numbers %s and %s, and between %s and %s UTC.",
					d.Life, number(d.First), number(d.Last), stamp(d.Since), stamp(d.Until)))
			}
		}
	}
	if total.Elsewhere > 0 {
		sentences = append(sentences, fmt.Sprintf("The secrets also open %s whose ciphertext is not in the evidence, for anyone who gets that from a server.",
			counted(total.Elsewhere, "entry", "entries")))
	}
	if total.Unclosed > 0 {
		sentences = append(sentences, fmt.Sprintf("The evidence has no sealed end for %s. There the secret also opens whatever else the host wrote in the epoch, or is still writing.",
			counted(total.Unclosed, "epoch", "epochs")))
	}
	return sentences
}
