// Package segment writes and reads the layout of a segment: blocks in order of stream and position,
// their indexes, a directory and a trailer. It knows no file names, and decides nothing about damage.
// ../README.md specifies the bytes.
package segment
