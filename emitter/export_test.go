package emitter

import "github.com/shardwitness/shardwitness/internal/durable"

// WithFS puts the spool and the key files on another file system.
func (c Config) WithFS(fsys durable.FS) Config {
	c.fs = fsys
	return c
}

// WithRoomAhead has the spool keep so many bytes free on its disk.
func (c Config) WithRoomAhead(n int64) Config {
	c.roomAhead = n
	return c
}

// Kill ends e without closing its streams or tidying its spool, as a crash does.
func (e *Emitter) Kill() { e.inner.Abandon() }
