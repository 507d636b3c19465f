// Package images lets a rebuild read the folders of servers that are switched off (R1).
//
// Each image gets a server in a process of its own, whose disk refuses every change and which has no network.
// The rebuild asks those as it asks running ones, and trusts them no more. So an image can do nothing that a
// lying server cannot: one whose process crashes, hangs or runs out of memory is a silent server.
// It works only on Linux, as servers do.
package images
