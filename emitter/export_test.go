package emitter

import "github.com/shardwitness/shardwitness/internal/durable"

// WithFS puts the spool and the key files on another file system.
func (c Config) WithFS(fsys durable.FS) Config {
	c.fs = fsys
	return c
}

// Kill ends e without closing its streams or tidying its spool, as a crash does.
func (e *Emitter) Kill() { e.inner.Abandon() }
