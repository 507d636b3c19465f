package verdict

import (
	"fmt"
	"time"
)

// A Verdict sums up a rebuild in one word.
type Verdict string

// The verdicts, from the best to the worst. A worse one outranks a better.
const (
	Intact     Verdict = "intact"     // everything asked for is proven, edges included
	Unbroken   Verdict = "unbroken"   // an audit's best: the signed chain is whole, and its entries were not opened
	Retired    Verdict = "retired"    // all is proven up to a clean stop, and the host was retired before the window's end
	Absent     Verdict = "absent"     // the host did not exist in the window
	Open       Verdict = "open"       // all is valid, but the stream, an epoch in it or the window has no proven end
	Incomplete Verdict = "incomplete" // too few servers answered: try again
	Damaged    Verdict = "damaged"    // at least one gap, alteration, insertion, truncation, fork or purge
)

// Unrecorded stands for the verdict that the signer of an earlier release's evidence saw.
const Unrecorded Verdict = "unrecorded"

// ExitCode returns the status with which the commands exit on v.
func (v Verdict) ExitCode() int {
	switch v {
	case Incomplete:
		return 3
	case Damaged:
		return 4
	case Open, Absent, Retired:
		return 5
	}
	return 0
}

// IsGone reports whether all is well, except that the host did not exist at the window's end. That
// is a fault only in a host that somebody expects, so a run over all hosts passes over it (R51).
func (v Verdict) IsGone() bool { return v == Absent || v == Retired }

// Worse returns whichever of v and w outranks the other.
func (v Verdict) Worse(w Verdict) Verdict {
	rank := map[Verdict]int{Intact: 1, Unbroken: 2, Retired: 3, Absent: 4, Open: 5, Incomplete: 6, Damaged: 7}
	if rank[w] > rank[v] {
		return w
	}
	return v
}

// A Kind says what a Finding is about.
type Kind string

// The kinds of finding that decide the verdict.
const (
	Gap         Kind = "gap"         // no server has these entries, and something later is proven
	Altered     Kind = "altered"     // what is there in their place does not pass
	Inserted    Kind = "inserted"    // signed entries claim numbers that are not theirs
	Truncated   Kind = "truncated"   // receipts or headers show that they were saved, and nothing later is proven
	Fork        Kind = "fork"        // two signed versions, and no receipts to choose between them
	Disputed    Kind = "disputed"    // in an audit: an insertion, or one branch of a fork, and only a rebuild can tell which
	Purged      Kind = "purged"      // the authority had the servers drop the rest of the life, from First on
	Unavailable Kind = "unavailable" // servers that are silent or behind could still supply them
	OpenEnd     Kind = "open-end"    // nothing proves that the stream, an epoch or a window, ends before First
	HostAbsent  Kind = "absent"      // each life was retired before the window, or began after it
	HostRetired Kind = "retired"     // the last life stopped cleanly before First, and was retired before the window's end
)

// The kinds of finding that leave the verdict alone.
const (
	RejectedShare Kind = "rejected-share" // tampering that was healed from other servers
	Refused       Kind = "refused"        // the host turned entries away, before First
	Expired       Kind = "expired"        // deleted after the retention period, by the authority's order
	Clock         Kind = "clock"          // the host's times run backwards, or disagree with the servers'
	Stopped       Kind = "stopped"        // the emitter was not running from Since to Until, before First
	WeaklyStored  Kind = "weakly-stored"  // the host could not save them, since four servers had lost their keys
	NewLife       Kind = "new-life"       // the host was enrolled again
	Source        Kind = "source"         // an input of the host was cut, lost, unreadable or held back, before First
)

// Verdict returns the best verdict that a report with a finding of kind k can have.
func (k Kind) Verdict() Verdict {
	switch k {
	case Gap, Altered, Inserted, Truncated, Fork, Disputed, Purged:
		return Damaged
	case Unavailable:
		return Incomplete
	case OpenEnd:
		return Open
	case HostAbsent:
		return Absent
	case HostRetired:
		return Retired
	}
	return Intact
}

// A Finding is something to know about the entries First to Last of one life.
// Last is zero where the end is not known, or where no entry is concerned.
// Life and First are zero in a finding about the whole host.
type Finding struct {
	Kind   Kind   `json:"kind"`
	Life   uint32 `json:"life"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last,omitzero"`
	Detail string `json:"detail"`
	Count  uint64 `json:"count,omitzero"` // entries refused, dropped or not yet arrived, shares rejected, or seconds unreadable or paused
	// Source is the host's name for an input, in printable ASCII, and Trouble is
	// what went wrong with it. Only a finding of the kind Source has them.
	Source  string  `json:"source,omitzero"`
	Trouble Trouble `json:"trouble,omitzero"`
	// Cause says why an input was unreadable, what was seen of one that is cut or lost, or that a stop was a pause of the machine.
	Cause Cause `json:"cause,omitzero"`
	// Time is the host's last proven time before the finding, for a timeline.
	Time time.Time `json:"time,omitzero"`

	// Since and Until are the ends of a stop, of the silence after a crash, or of an input's lasting
	// trouble, by the host's clock. Those of a pause are by the servers'.
	// Until is later than the host claims if receipts or uptimes refute that.
	// If a stop is Ongoing, Until is the time of the rebuild.
	Since   time.Time `json:"since,omitzero"`
	Until   time.Time `json:"until,omitzero"`
	Ongoing bool      `json:"ongoing,omitzero"`
	// When the servers saw the checkpoints of the last epoch before it and of the
	// first after it, if known. Outside an outage, it lay between these two.
	SinceWitnessed time.Time `json:"since_witnessed,omitzero"`
	UntilWitnessed time.Time `json:"until_witnessed,omitzero"`

	isTail bool
}

// LastMissing returns the last number that f is about, or zero if it names none. An open end
// has no Last, but one for entries that have not arrived yet says how many they are.
func (f Finding) LastMissing() uint64 {
	if f.Kind == OpenEnd && f.Count > 0 {
		return f.First + f.Count - 1
	}
	return f.Last
}

// MayBeOnItsWay reports whether f is a hole that its host may yet fill (R35). One without
// entries has no count, and only its words tell it from the open end of a crash.
func (f Finding) MayBeOnItsWay() bool {
	return f.Kind == OpenEnd && (f.Count > 0 || f.Detail == sayUnsavedLink)
}

// IsTail reports whether f is the open end that a life has for as long as its host runs.
// JSON does not carry that, so it is false of a finding that was decoded.
func (f Finding) IsTail() bool { return f.isTail }

// A Report says what a rebuild proved and what it could not. Only names that
// pass the authority's checks, the names of inputs and sources, and text of this package
// appear in it, never the contents of entries.
type Report struct {
	Host     string    `json:"host"`
	Verdict  Verdict   `json:"verdict"`
	Entries  uint64    `json:"entries"`
	Findings []Finding `json:"findings"`
	// Omitted counts, by kind, the findings that did not fit. They are in the verdict.
	Omitted map[Kind]uint64 `json:"findings_omitted,omitempty"`
	Bytes   uint64          `json:"bytes"`                  // in the valid entries
	Apart   uint64          `json:"entries_apart,omitzero"` // signed by the host, yet not valid
	// Withheld counts those of Apart that claim a time in the window, and come
	// after the host's clock had passed its end (R23).
	Withheld uint64   `json:"entries_withheld,omitzero"`
	Lives    []Life   `json:"lives"`
	Caveats  []string `json:"caveats,omitempty"` // what the verdict rests on, in plain words

	// Sources counts the valid entries by the route that they came by, which is not their author (R38).
	// OtherSources counts those whose source did not fit. Entries without one are in neither.
	Sources      []SourceCount `json:"sources,omitempty"`
	OtherSources uint64        `json:"entries_of_other_sources,omitzero"`
	// Inputs are those that the host was configured to read, as far as they fit.
	Inputs         []Input `json:"inputs,omitempty"`
	HasOtherInputs bool    `json:"has_other_inputs,omitzero"`
	// Scope says what a reader of files and journals could not see. It is nil if the host had no such input.
	Scope *Scope `json:"scope,omitzero"`

	NotRecording Interruptions `json:"not_recording,omitzero"`
	// Purges are the orders for the lives that were asked for, in the window or not.
	Purges []PurgeOrder `json:"purges,omitempty"`
	// Cuts are the highest orders to let those lives expire, in the window or not.
	Cuts []CutOrder `json:"cuts,omitempty"`

	// What was asked for. Zero leaves a side open.
	Life  uint32    `json:"life,omitzero"` // if set, the report says nothing of other lives
	From  uint64    `json:"from,omitzero"`
	To    uint64    `json:"to,omitzero"`
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`

	Cluster      string    `json:"cluster"`
	Authority    string    `json:"authority"`            // its public key, in hexadecimal
	Investigator string    `json:"investigator"`         // the holder of the grant
	Rebuilt      time.Time `json:"rebuilt"`              // by the investigator's clock
	Offline      bool      `json:"offline"`              // repeated from evidence, by Verify
	FromImages   bool      `json:"from_images,omitzero"` // of the servers' disks, and not from running servers
	// SignerRevoked says that the cluster file given to Verify revokes the evidence's key.
	SignerRevoked bool     `json:"signer_revoked,omitzero"`
	Servers       []Server `json:"servers,omitempty"`

	// SignersVerdict is set by Verify if the evidence records another verdict than it gives now. It is
	// Unrecorded if the evidence has none, and the rules of its time may have given another.
	SignersVerdict Verdict `json:"signers_verdict,omitzero"`

	// OutsideGrant counts the epochs that servers would not open, because they received them after
	// the end of the grant (R28), or before its beginning (R40). Their entries are unavailable. Evidence does not carry the count.
	OutsideGrant uint64 `json:"epochs_outside_grant,omitzero"`

	// Receipts counts the host's own receipts that the rebuild was given and has used. FalseReceipts
	// counts those that it has left out, and evidence does not carry that count.
	Receipts      int `json:"receipts_used,omitzero"`
	FalseReceipts int `json:"receipts_rejected,omitzero"`

	// EvidenceSHA256 is the hash of the evidence that was written or read.
	EvidenceSHA256 string `json:"evidence_sha256,omitempty"`
	// ApartSHA256 is the hash of the file of entries apart, which a round over many hosts fills in if it has written one.
	ApartSHA256 string `json:"apart_sha256,omitempty"`
	// Discloses is what that evidence gives away, by life.
	Discloses []Disclosure `json:"evidence_discloses,omitempty"`
	// Output is filled in by whoever wrote the entries out.
	Output *Output `json:"output,omitempty"`
}

// Subject names what the verdict is about: the host, or one life of it.
func (r *Report) Subject() string { return subject(r.Host, r.Life) }

// OfSignersVerdict returns a sentence about SignersVerdict, or nothing if that is not set.
func (r *Report) OfSignersVerdict() string {
	switch r.SignersVerdict {
	case "":
		return ""
	case Unrecorded:
		return "An earlier release wrote this evidence. Its rules differed, so it may have shown its signer a better or a worse verdict."
	}
	return fmt.Sprintf("The signer of this evidence recorded the verdict %s, but by this release's rules it is %s.", r.SignersVerdict, r.Verdict)
}

func subject(host string, onlyLife uint32) string {
	if onlyLife == 0 {
		return host
	}
	return fmt.Sprintf("%s (life %d only)", host, onlyLife)
}

// Output identifies the bytes that a command wrote.
type Output struct {
	Format string `json:"format"`
	Bytes  uint64 `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// A Life is what was proven of one enrollment of the host.
type Life struct {
	Life    uint32    `json:"life"`
	Entries uint64    `json:"entries"`
	Stopped bool      `json:"stopped"` // the last thing proven is a clean stop
	Proven  []Stretch `json:"proven"`  // in order
	// When it began and when it stopped for good, if that was read. Both are the host's times, unless the start is shown to have been later.
	Began     time.Time `json:"began,omitzero"`
	StoppedAt time.Time `json:"stopped_at,omitzero"`
	// Next is the number after the last one that was read, in the window or not.
	Next uint64 `json:"next"`

	// Registrar has enrolled it. It is empty if the authority has, or if nothing of the life was read.
	Registrar        string      `json:"registrar,omitzero"`
	RegistrarRevoked bool        `json:"registrar_revoked,omitzero"`
	Retirement       *Retirement `json:"retirement,omitzero"`
}

// LastStop describes the clean stop that ends l as a finding that goes on until now.
func (l Life) LastStop(now time.Time) Finding {
	return Finding{
		Kind:    Stopped,
		Life:    l.Life,
		First:   l.Next,
		Detail:  sayStillStopped,
		Time:    l.StoppedAt,
		Since:   l.StoppedAt,
		Until:   now,
		Ongoing: true,
	}
}

// A Stretch is a part of a life whose valid entries run from First to Last. It
// has no holes if Entries is Last-First+1; where a life has too many stretches,
// neighbours are joined across their holes.
type Stretch struct {
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Entries uint64 `json:"entries"`
	// The host's claims for its first and last entry.
	FirstTime time.Time `json:"first_time"`
	LastTime  time.Time `json:"last_time"`
	// When the servers saw the checkpoints of those entries' epochs, if known.
	FirstWitnessed time.Time `json:"first_witnessed,omitzero"`
	LastWitnessed  time.Time `json:"last_witnessed,omitzero"`
}

// A Server is one of the ten, as its signed statement described it.
type Server struct {
	Index int    `json:"index"`
	Site  string `json:"site"`
	State string `json:"state"` // ready, catching-up, starting, or silent: no statement came before it was needed
}
