package gate

// A Once is a sync.Once for work that takes time, such as a Close. A sync.Once
// holds a sync.Mutex for as long as its function runs, and later callers wait for that.
type Once struct {
	lock Lock
	done bool
}

// Do calls work, unless it is not the first call. Either way it returns only when
// the first call's work has ended.
func (o *Once) Do(work func()) {
	o.lock.Lock()
	defer o.lock.Unlock()
	if !o.done {
		o.done = true
		work()
	}
}
