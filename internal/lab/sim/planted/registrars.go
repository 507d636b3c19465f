package planted

// Each of these takes away one condition of R49.
var aboutRegistrars = []Bug{
	{"registrar-skips-numbers", "a server votes for a registrar's life under any number", []Edit{{
		`if !s.isNextNumber(e.LifeName()) {`,
		`if false {`}}},
	{"registrar-outlives-revocation", "a server votes for the new life of a revoked registrar", []Edit{{
		`return wire.CannotBegin(e.LifeName(), err)`,
		`return nil`}}},
}
