package planted

// Bugs lists them all.
var Bugs = []Bug{}
