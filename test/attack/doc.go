// Package attack holds the tests that play the intruder, against the real
// servers, emitter and rebuild over real sockets and disks. All run in one
// process, so that a test can aim a lie at one batch and try every three servers.
package attack
