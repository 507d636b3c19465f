package sender

import "time"

// What a server or a relay pays for the work that it has an emitter do in vain (R26).
const (
	// proofRest is how many times as long as it took to examine a refusal the server's next
	// ones are passed over, so that false proofs cost a small share of one core.
	proofRest        = 20
	longestProofRest = 100 * time.Millisecond // the emitter itself may have been paused

	// A relay may send 2,000 small frames a second that close no request, or 1 MB.
	idleFrameCost = 500 * time.Microsecond
	idleByteCost  = time.Microsecond
	idleCredit    = 2 * time.Second
)

// How often a trouble that lasts is logged.
const (
	complainEvery         = time.Minute // of one server's refusals
	complainOfRelaysEvery = 10 * time.Second
)

// resendingsReadAtOnce is how many of one route may be reading the spool, or waiting to be written.
const resendingsReadAtOnce = 4

// newsPatience is how long a start waits for its relays to show a newer cluster file, and then for the servers.
// The host records nothing meanwhile.
const newsPatience = time.Second
