// Package verdict decides how the signed epochs of a host fit together: which entries are
// valid, what is missing and why, and what that amounts to in one word. It does no I/O,
// reads no clock and starts no goroutine, so the same input gives the same report on
// any machine, in a rebuild or years later from its evidence.
//
// A Fold takes the epochs in order. For each life it keeps its place, which is the last
// checkpoint or batch that it accepted, and the hole after that place. lifeFold.take, in
// life.go, is the one step that everything else hangs from:
//
//	branches.go           R34        which cluster files count
//	cut.go, purge.go      R33, R27   epochs that were rightly deleted
//	agreed.go             R21        a marked record that opens has no saved rival
//	unmarked_*.go         R21        who holds a position where that does not decide
//	versions.go           R21        under which servers' keys receipts count
//	holes.go              R20        what lies between the place and the next proven thing
//	unsaved.go            R35        whether that is lost, or has not arrived yet
//	ends.go               R22        whether an epoch, or a life, has a proven end
//	tail.go               R35        how much had been saved after the last proven thing
//	entries.go, edges.go  R19, R23   which entries are passed on, and a window's edges
//	recording.go          R25        when the host was not recording
//	named.go, absence.go  R51        what a registrar's word counts for, and when the host did not exist
//	source.go             R25        trouble with its inputs
//	follower.go           R55        telling all that once, while a life is being written
//
// verifier/ has the same steps in Python, and docs/protocol/verdict.md specifies them. Most tests of
// this package are in package rebuild, where each case is also repeated from its evidence.
package verdict
