package watch

import "time"

const (
	// UsualInterval is the time between two looks. Each has every server list all its hosts.
	UsualInterval = 20 * time.Second

	// Once seven servers have answered, the others get as long again, and at least this.
	leastGrace = 2 * time.Second
	// patience is for one question to all servers.
	patience = 30 * time.Second

	// partsAtOnce are open at one server.
	partsAtOnce = 512
	// framesOfAPart are read of an answer about one position.
	framesOfAPart = 16
	// stopsAtOnce are shown by one server. Each costs six signatures.
	stopsAtOnce = 128
	// outvotedOfAList are asked about in one look. If there are more, each look takes others.
	outvotedOfAList = 128

	// epochsOfALook are read of one life for events. A longer backlog takes several looks.
	epochsOfALook = 64
	// mostUnread bounds the runs of epochs that are asked for again, of one life. Beyond it, the oldest are given up.
	mostUnread = 64
)
