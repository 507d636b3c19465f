// Package rebuild gets a host's entries back from the servers and proves them.
// Only proven entries leave it. All else is a Finding, at its exact position.
//
// This package only joins three others, and reads and writes evidence.
// internal/investigate/gather does the asking. internal/protocol/proof proves one epoch
// at a time, on all cores. internal/protocol/verdict takes the epochs in order, and decides
// how they fit together. The last two are pure, so Verify repeats them offline from the
// evidence, which is the servers' statements and the signed epochs. docs/formats/evidence.md
// specifies both.
package rebuild
