package catalogue

import (
	"github.com/cockroachdb/pebble/v2"
)

// This file is for the store's tests, which harm the catalogue's files at chosen moments.

// Database returns Pebble as it is open now, and how often it has been opened.
func (c *Catalogue) Database() (db *pebble.DB, openings uint64) { return c.db, c.made }

// DatabaseOptions returns those with which the files can be opened.
func (c *Catalogue) DatabaseOptions() *pebble.Options { return c.options() }

// Abandon closes the files without saving, and leaves the catalogue in need of Renew.
func (c *Catalogue) Abandon() {
	c.db.Close()
	c.db, c.complete = nil, false
	c.stuck.Store(true)
}
