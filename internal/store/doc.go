// Package store keeps one server's checkpoints and shares: it commits them to
// a log, rewrites the log into immutable host-major segments, and merges,
// scrubs, moves and expires those in the background.
//
// The names of the files say what the store holds. The catalogue only finds
// things faster, and is made again from the segments whenever it is in doubt.
// docs/storage.md specifies the bytes and the order in which they are written.
package store
