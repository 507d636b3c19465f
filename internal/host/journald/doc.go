// Package journald reads the files of systemd's journal, so that each record is in a stream
// once, or a note says what was seen to happen to it (R25). What came and went unseen is outside a report's scope (R38).
//
// The files are read in series. A series is one file and those that it was rotated to. Records
// are only ever added at its end, so one record says how far it has been read, whatever the clock
// does and however late another machine uploads. Each series has a position of its own.
//
//	file.go, fields.go, blocks.go   systemd's "Journal File Format"
//	folders.go                      which files there are
//	identity.go                     which series a file is of, in whichever folder it lies
//	series.go, position.go          how far a series has been read
//	backups.go                      when a copy of a file cannot stand in for it
//	late.go                         files that come after later ones were read
//	reader.go                       a round of reading, and a record's way into the stream
//	order.go                        whose turn it is
//	gaps.go                         records that were removed before they were read
//	boots.go                        records that were only ever in memory
//	copies.go                       records that are in two series
//	earlier.go                      the positions of format 2's first release
//	json.go                         what an entry looks like
package journald
