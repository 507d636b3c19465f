package journald

import "time"

const (
	// listEvery is how often the folders are listed although their times show no change.
	listEvery = time.Second
	// folderTimeStep is how long a folder's time may stay the same through further changes.
	folderTimeStep = 50 * time.Millisecond

	// mostFiles bounds the open files. journalctl itself opens at most 7,168.
	mostFiles = 8192
	// mostGoneSeries is how many positions are kept of series that have no file. A folder
	// may be away for a moment, and its records would then be read again.
	mostGoneSeries = 64
	// mostMachines is for how many machines that upload the last date is kept.
	mostMachines = 4096
	// mostBoots is of how many boots a position keeps the last record.
	mostBoots = 4
	// mostSkips is how many runs of skipped numbers a position keeps. So many fit in the spool's 4 KiB for one.
	mostSkips = 160
	// longestNamespace is the length of the longest name of a folder.
	longestNamespace = 255
	// mostFields is four times what journald takes from a client for one record.
	mostFields = 4096
)
