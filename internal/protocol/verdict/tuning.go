package verdict

// Bounds on a report, so that a thief or liars cannot make it grow without end. What
// does not fit is counted or joined, and still decides the verdict. docs/formats/reports.md
// has those that a second verifier needs to give the same findings.
const (
	// MaxFindings is for each kind that decides the verdict, and for stops.
	MaxFindings = 50_000
	// MaxRemarks is for each kind that does not, and for each Trouble.
	MaxRemarks = 1_000
	// MaxNames is for the sources that a report counts, and for the inputs that it lists.
	MaxNames = 1_000
	// MaxLookGaps is for the gaps that a report's scope lists.
	MaxLookGaps = 100

	maxStretches  = 512     // of one life
	maxToldBeyond = 100     // findings that a Mark remembers; more are told again
	maxPieces     = 1 << 12 // of one hole
)

// How much of a batch is loaded ahead of its turn. The processor follows longer stretches by itself.
const (
	prefetchEntries = 8
	prefetchBytes   = 512 // of each
)
