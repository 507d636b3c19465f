// Package operator holds the tests that do what an operator does, with the real
// programs: type commands, get them wrong, follow the guides, and read the metrics.
package operator
