// Package wal has the layout of a store's log: records in groups, each of which is committed with
// one write. ../README.md specifies the bytes.
package wal
