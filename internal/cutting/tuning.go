package cutting

// Tuning. None of it is part of the protocol.
const (
	// maxLives bounds what one server can make us remember. It is 25 lives for each of 40,000 hosts.
	maxLives = 1 << 20

	// A server answers a question only once it has looked at all its proposals, so they are few.
	proposalsInAQuestion = 64
	// questionsAtOnce leaves one of the four reads that a server allows a caller. The
	// operator asks under a server's identity, and that server's repair needs some too.
	questionsAtOnce = 3
)
