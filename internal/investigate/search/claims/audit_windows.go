package claims

// readAudit knows no record, since go-libaudit does not build for Windows.
func readAudit(string) (c Claim, isKnown bool) { return Claim{}, false }
