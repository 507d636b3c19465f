// Package images lets a rebuild read the folders of servers that are switched off (R1).
//
// Each image gets a server in this process, whose disk refuses every change and which has no network.
// The rebuild asks those as it asks running ones, and trusts them no more. It works only on Linux, as servers do.
package images
