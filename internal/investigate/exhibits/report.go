package exhibits

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardwitness/shardwitness/internal/protocol/exhibit"
	"github.com/shardwitness/shardwitness/rebuild"
)

// Verdict is all that an exhibit can show. It is never "intact", since nothing shows that no entry is missing.
const Verdict = "sealed and stored"

// A Report says what an exhibit has proven.
type Report struct {
	Verdict string   `json:"verdict"`
	Case    string   `json:"case"`
	Hosts   []string `json:"hosts"`
	Entries uint64   `json:"entries"`
	Extra   uint64   `json:"extra_entries"` // which the file discloses too
	// Uncommitted counts the entries whose batches do not commit to their keys. With any, the verdict is "open".
	Uncommitted uint64 `json:"uncommitted_entries,omitzero"`

	Investigator string    `json:"investigator"`
	Made         time.Time `json:"made"`
	MadeWith     string    `json:"made_with"`
	VerifiedWith string    `json:"verified_with"`
	SHA256       string    `json:"exhibit_sha256"`
	Cluster      string    `json:"cluster"`
	Authority    string    `json:"authority"`

	SignerRevoked bool     `json:"signer_revoked,omitzero"`
	RetiredKeys   []int    `json:"servers_rekeyed_since,omitempty"`
	RevokedLives  []string `json:"lives_revoked,omitempty"`
	RetiredLives  []string `json:"lives_retired,omitempty"`
	DatesInDoubt  uint64   `json:"witnessed_times_in_doubt,omitzero"`

	Registered []exhibit.RegisteredLife `json:"lives_of_registrars,omitempty"`

	Lines []DatedLine `json:"lines"`
}

// A DatedLine is an exhibited line, with the time by which the servers show it to have existed.
type DatedLine struct {
	Line      string    `json:"line"` // as HOST/LIFE:SEQ
	ExistedBy time.Time `json:"existed_by,omitzero"`
}

// NewReport takes the name and version of the program that has verified the exhibit.
func NewReport(x *rebuild.Exhibit, program string) *Report {
	r := &Report{
		Verdict:       Verdict,
		Case:          x.Case,
		Entries:       uint64(len(x.Entries) - x.Extra()),
		Extra:         uint64(x.Extra()),
		Uncommitted:   uint64(x.Uncommitted()),
		Investigator:  x.Grant.Holder,
		Made:          x.Made,
		MadeWith:      x.Program,
		VerifiedWith:  program,
		SHA256:        hex.EncodeToString(x.SHA256[:]),
		Cluster:       x.Cluster.Name,
		Authority:     x.Cluster.Authority.String(),
		SignerRevoked: x.SignerRevoked,
		Registered:    x.Registered,
		RetiredKeys:   slices.Collect(x.RetiredKeys.All()),
	}
	if r.Uncommitted > 0 {
		r.Verdict = string(rebuild.Open)
	}
	for _, life := range x.RevokedLives {
		r.RevokedLives = append(r.RevokedLives, fmt.Sprintf("%s/%d", life.Host, life.Life))
	}
	for _, life := range x.RetiredLives {
		r.RetiredLives = append(r.RetiredLives, life.String())
	}
	for i := range x.Entries {
		if x.Entries[i].IsChosen && x.Entries[i].DateIsInDoubt {
			r.DatesInDoubt++
		}
		if e := &x.Entries[i]; e.IsChosen {
			r.Lines = append(r.Lines, DatedLine{Line: rebuild.PlaceOf(&e.Entry).String(), ExistedBy: e.ExistedBy})
		}
		if host := x.Entries[i].Host; i == 0 || host != x.Entries[i-1].Host {
			r.Hosts = append(r.Hosts, host)
		}
	}
	return r
}

// Warnings say which texts are not proven, and what the authority has done since the exhibit was made, as far as that bears on it.
func (r *Report) Warnings() (sentences []string) {
	if r.Uncommitted > 0 {
		sentences = append(sentences, fmt.Sprintf("The records of %d of the lines are signed and stored, but do not commit to their keys, as those of earlier releases never do. "+
			"If an intruder sealed one, it may have a second reading. Evidence from 'rebuild --evidence' proves which text counts.", r.Uncommitted))
	}
	if r.SignerRevoked {
		sentences = append(sentences, "The authority has revoked the key of "+r.Investigator+
			" that signed this exhibit. The lines are still proven, but their choice, the case and the date are only that key's word.")
	}
	if len(r.RetiredKeys) > 0 {
		sentences = append(sentences, fmt.Sprintf("The authority has since replaced the keys with which the servers %v signed. "+
			"Ask it why: someone who had stolen seven such keys, and a host's, could have forged these lines.", r.RetiredKeys))
	}
	if len(r.RevokedLives) > 0 {
		sentences = append(sentences, fmt.Sprintf("The authority has revoked the keys of %s. "+
			"Ask it whether they were stolen, and when: lines from after a theft may be the thief's.", strings.Join(r.RevokedLives, ", ")))
	}
	if len(r.RetiredLives) > 0 {
		sentences = append(sentences, fmt.Sprintf("The authority has retired %s. That is usual for a computer that is no longer needed, "+
			"but the order does not say why it was given: ask whether the keys were stolen.", strings.Join(r.RetiredLives, ", ")))
	}
	sentences = append(sentences, r.sayRegistrars(true)...)
	if r.DatesInDoubt > 0 {
		sentences = append(sentences, fmt.Sprintf("For %d of the lines, fewer than four servers bear out the witnessed time with keys that are still theirs.", r.DatesInDoubt))
	}
	return sentences
}

// Registrars say whose word the hosts rest on, where the authority still stands by it. That is usual, and no warning.
func (r *Report) Registrars() (sentences []string) { return r.sayRegistrars(false) }

// sayRegistrars gives each registrar one sentence, however many of the lives it has enrolled.
func (r *Report) sayRegistrars(areRevoked bool) (sentences []string) {
	var registrars []string
	lives := map[string][]string{}
	for _, life := range r.Registered {
		if life.IsRevoked != areRevoked {
			continue
		}
		if lives[life.Registrar] == nil {
			registrars = append(registrars, life.Registrar)
		}
		lives[life.Registrar] = append(lives[life.Registrar], life.Life)
	}
	for _, name := range registrars {
		sentence := fmt.Sprintf("The registrar %s enrolled %s. Which keys belong to which host is the registrar's word.", name, strings.Join(lives[name], ", "))
		if areRevoked {
			sentence += " The authority has since revoked that registrar."
		}
		sentences = append(sentences, sentence)
	}
	return sentences
}
