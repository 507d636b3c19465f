// Package store keeps one server's checkpoints and shares: it commits them to
// a log, rewrites the log into immutable host-major segments, and merges,
// scrubs, moves and expires those in the background.
//
// The names of the files say what the store holds. The catalogue only finds
// things faster, and is made again from the segments whenever it is in doubt.
// The store checks all the time that the files are still there, and says truly
// what it holds of each stream (R24). What is lost, the server gets from its peers.
// README.md specifies the bytes and the order in which they are written.
package store
