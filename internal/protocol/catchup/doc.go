// Package catchup decides whether a server is starting, catching up or ready, and
// what it has to fetch from its peers (R16, R24). It does no I/O and reads no clock.
//
// Readiness is a comparison, never a memory. Each peer lists the stretches that it
// holds of every stream, over and over, and the server compares each list with the
// stretches of its own files. Nothing is written down about earlier comparisons, so
// there is no note of progress that could outlive the data that it describes.
//
// Two words describe a stream, and they are independent of each other.
//
//   - It is behind if four peers put one of its epochs in doubt. It takes four shares to
//     rebuild one, so there is nothing to be had from fewer, and three liars can cause no
//     fetch alone.
//   - It is unsettled if this server may lack something of it that was saved before the
//     server began to compare. The frontier lists those streams.
//
// The files follow the work.
//
//  1. compare.go finds the epochs of which one peer may hold something that this
//     server lacks. We call these epochs that peer's doubts. claim.go keeps them.
//  2. tracker.go holds the latest claims of all peers, and frontier.go says which
//     streams are unsettled. term.go says for how long a peer's list counts.
//  3. sweep.go visits the streams in turn. Each visit does one page of a pass through
//     one stream (pass.go). The sweep's invariant is stated and proved there.
//  4. view.go concludes what state the server is in, margin.go whether it holds all that was
//     saved, level.go up to what time, entries.go how far behind it is, and progress.go how long that will take.
//  5. probation.go concludes when a server that may have lost something is no longer a fault,
//     and votes.go which votes it has to copy for that.
//
// Package repair does the asking and fetching that this package calls for.
package catchup

import "github.com/shardwitness/shardwitness/internal/protocol/disperse"

// Witnesses is how many of its nine peers a server must hear before it knows of
// everything that was saved.
//
// A saved batch was acknowledged by seven servers. If this server was not one of
// them, seven peers were, and at most three of those are faulty. If it was one and
// has lost the batch, it is itself one of the three faults, so at most two of the
// other six are. Either way four honest peers hold the batch. Only three peers are
// left out of any six, so the six include one of those four.
const Witnesses = disperse.Quorum - 1
