package report

// Bounds on the rows of one table. The JSON report has the rest.
const (
	maxRowsAlone   = 1000
	maxRowsInFleet = 25
)

// Widths, in percent of a bar.
const (
	thinnest = 0.4 // one entry in millions must still be seen
	margin   = 6   // kept free for what has no known end
	pinDigit = 1.5 // a pin takes two of these, and one for each digit
)
