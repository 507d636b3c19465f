// Package hostile is a server that an intruder has taken over: the real server,
// with its real keys and data, behind a front that lies.
//
// The front never changes what is on the disk. It reads the truth an epoch at a
// time, lets a Story rewrite it, and derives runs, outlines and signed statements
// from the result, so that all its answers agree. Every forgery is a function of
// the data alone, so all members of a Ring tell the same lie without a word.
package hostile
