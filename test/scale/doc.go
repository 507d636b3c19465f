// Package scale plays the scale model of the fleet on a fake clock: real servers, relays and emitters, with distances
// and narrow links between them. Work takes no time there, so its figures show only what waits and what fills
// a link, and are the same on a busy machine.
package scale
