// Package rebuild gets a host's entries back from the servers and proves them.
// Only proven entries leave it. All else is a Finding, at its exact position.
//
// The work has three parts. Package gather does the asking. Package judge proves
// one epoch at a time, on all cores, and leaves a dossier. The fold in this
// package takes the dossiers in order and decides how they fit together. Judge
// and fold are pure, so Verify repeats them offline from the evidence, which is
// the servers' statements and the dossiers. docs/evidence.md specifies both.
package rebuild
