// Package test runs the released programs as real processes, with real sockets and disks.
package test

import "testing"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
