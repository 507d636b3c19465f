// Package rebuild gets a host's entries back from the servers and proves them.
package rebuild
