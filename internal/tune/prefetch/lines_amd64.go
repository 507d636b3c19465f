package prefetch

func lines(p, size uintptr)

func ownLines(p, size uintptr)
