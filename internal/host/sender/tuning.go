package sender

import "time"

// When a server is dialled again.
const (
	redialSoon = 50 * time.Millisecond // on average, while the server is needed
	redialLate = 2 * time.Second       // at most, while the other servers are enough
)

// What a server pays for the work that it has an emitter do in vain (R26).
const (
	// unpaidCheckRest follows each signature check beyond those that its offers pay for.
	unpaidCheckRest = time.Millisecond

	// rivalRest is how many times as long as it took to examine a server's claim of a
	// rival that server then has to wait, so that claims cost a small share of one core.
	rivalRest = 20

	// staleFileRest follows each cluster file that it cannot have had a reason to show.
	staleFileRest = time.Second

	largestAck = 256 << 10 // three bytes for each offer of a whole commit, and its proof
)
