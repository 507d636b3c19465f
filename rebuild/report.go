package rebuild

import "github.com/shardwitness/shardwitness/internal/protocol/verdict"

// These types are defined, and their fields described, in internal/protocol/verdict.
type (
	// An Entry is one log entry. Its Data is valid only during the call that passes it.
	Entry = verdict.Entry
	// A Report says what a rebuild proved and what it could not.
	Report = verdict.Report
	// A Verdict sums up a rebuild in one word.
	Verdict = verdict.Verdict
	// A Finding is something to know about the entries First to Last of one life.
	Finding = verdict.Finding
	// A Kind says what a Finding is about.
	Kind = verdict.Kind
	// A Trouble says what went wrong with the input that a Source finding names.
	Trouble = verdict.Trouble
	// A Cause says more of a finding than its kind and its trouble do.
	Cause = verdict.Cause
	// A SourceCount says how many of a report's valid entries came by one source.
	SourceCount = verdict.SourceCount
	// An Input is one that the host was configured to read.
	Input = verdict.Input
	// A Scope says which of a host's inputs are read by looking at them, and when a look came late.
	Scope = verdict.Scope
	// A LookGap is a time in which some file or journal may not have been looked at.
	LookGap = verdict.LookGap
	// A Reservation is a reason why the proven entries may not be all that happened on
	// the host, whatever the verdict. Whoever shows a verdict should show these with it.
	Reservation = verdict.Reservation
	// Interruptions sums up the times in which a host was not recording.
	Interruptions = verdict.Interruptions
	// A Life is what was proven of one enrollment of the host.
	Life = verdict.Life
	// A Retirement says that a life has ended for good.
	Retirement = verdict.Retirement
	// A Stretch is a part of a life whose valid entries run from First to Last.
	Stretch = verdict.Stretch
	// A PurgeOrder is the authority's order to drop a life from an epoch on.
	PurgeOrder = verdict.PurgeOrder
	// A CutOrder is the authority's order to delete the beginning of a life.
	CutOrder = verdict.CutOrder
	// A Disclosure is what evidence gives away of one life.
	Disclosure = verdict.Disclosure
	// A Server is one of the ten, as its signed statement described it.
	Server = verdict.Server
	// Output identifies the bytes that a command wrote.
	Output = verdict.Output
)

// ErrUnknownHost means that seven servers or more hold nothing of the host.
var ErrUnknownHost = verdict.ErrUnknownHost

// ScopeCaveat goes with every report that has a Scope.
const ScopeCaveat = verdict.ScopeCaveat

// The verdicts, from the best to the worst. A worse one outranks a better.
const (
	Intact     = verdict.Intact     // everything asked for is proven, edges included
	Unbroken   = verdict.Unbroken   // an audit's best: the signed chain is whole, and its entries were not opened
	Retired    = verdict.Retired    // all is proven up to a clean stop, and the host was retired before the window's end
	Absent     = verdict.Absent     // the host did not exist in the window
	Open       = verdict.Open       // all is valid, but the stream, an epoch in it or the window has no proven end
	Incomplete = verdict.Incomplete // too few servers answered: try again
	Damaged    = verdict.Damaged    // at least one gap, alteration, insertion, truncation, fork or purge
)

// The kinds of finding that decide the verdict.
const (
	Gap         = verdict.Gap         // no server has these entries, and something later is proven
	Altered     = verdict.Altered     // what is there in their place does not pass
	Inserted    = verdict.Inserted    // signed entries claim numbers that are not theirs
	Truncated   = verdict.Truncated   // receipts or headers show that they were saved, and nothing later is proven
	Fork        = verdict.Fork        // two signed versions, and no receipts to choose between them
	Disputed    = verdict.Disputed    // in an audit: an insertion, or one branch of a fork, and only a rebuild can tell which
	Purged      = verdict.Purged      // the authority had the servers drop the rest of the life, from First on
	Unavailable = verdict.Unavailable // servers that are silent or behind could still supply them
	OpenEnd     = verdict.OpenEnd     // nothing proves that the stream, an epoch or a window, ends before First
	HostAbsent  = verdict.HostAbsent  // each life was retired before the window, or began after it
	HostRetired = verdict.HostRetired // the last life stopped cleanly before First, and was retired before the window's end
)

// The kinds of finding that leave the verdict alone.
const (
	RejectedShare = verdict.RejectedShare // tampering that was healed from other servers
	Refused       = verdict.Refused       // the host turned entries away, before First
	Expired       = verdict.Expired       // deleted after the retention period, by the authority's order
	Clock         = verdict.Clock         // the host's times run backwards, or disagree with the servers'
	Stopped       = verdict.Stopped       // the emitter was not running from Since to Until, before First
	WeaklyStored  = verdict.WeaklyStored  // the host could not save them, since four servers had lost their keys
	NewLife       = verdict.NewLife       // the host was enrolled again
	Source        = verdict.Source        // an input of the host was cut, lost, unreadable or held back, before First
)

// The troubles that a host seals.
const (
	SourceCut        = verdict.SourceCut
	SourceLost       = verdict.SourceLost
	SourceUnreadable = verdict.SourceUnreadable
	SourceDropped    = verdict.SourceDropped
	SourceSlowed     = verdict.SourceSlowed
	SourceUnsealed   = verdict.SourceUnsealed
)

// The causes of an unreadable input, and that of a stop.
const (
	NoSender      = verdict.NoSender
	Silent        = verdict.Silent
	NotConfigured = verdict.NotConfigured
	Paused        = verdict.Paused
	MaybePaused   = verdict.MaybePaused
)

// What a host has seen of a file or a journal that is cut or lost.
const (
	Changed        = verdict.Changed
	Copied         = verdict.Copied
	BeganWithNULs  = verdict.BeganWithNULs
	Unchecked      = verdict.Unchecked
	Gone           = verdict.Gone
	Visited        = verdict.Visited
	Overflowed     = verdict.Overflowed
	WrittenUnread  = verdict.WrittenUnread
	Closed         = verdict.Closed
	PassedOver     = verdict.PassedOver
	BootLacksAnEnd = verdict.BootLacksAnEnd
	NoPosition     = verdict.NoPosition
)
