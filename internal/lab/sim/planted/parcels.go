package planted

// Each of these takes away one condition of R46.
var inParcels = []Bug{
	{"parcel-root-without-names", "a server echoes a parcel under a root that does not depend on its items", []Edit{{
		`conclude(agree.Claim{Root: a.parcel.Root})`,
		`conclude(agree.Claim{Root: [32]byte{byte(a.parcel.Places.Len())}})`}}},
	{"parcel-echoed-whole", "a server echoes the bare and the refused items of a parcel too", []Edit{{
		`claim.Places = f.voted`,
		`claim.Places = parcel.First(parcel.MaxItems)`}}},
	{"parcel-agreed-whole", "a server stores all its votes of a parcel once one of them has seven echoes", []Edit{{
		`agreed := t.votedAt.sixPeers(t.places) &^ t.agreed`,
		`var agreed parcel.Set; if t.votedAt.sixPeers(t.places) != 0 { agreed = t.places &^ t.agreed }`}}},
	{"parcel-stored-whole", "a server says that it has stored all its votes of a parcel once it has stored one", []Edit{{
		`Claim{Root: t.root, Places: t.storedUnsaid}`,
		`Claim{Root: t.root, Places: t.places}`}}},
	{"parcel-secured-whole", "a server signs for all that it has stored of a parcel once seven have stored one item", []Edit{{
		`secured := waiting & t.storedAt.sixPeers(t.places)`,
		`var secured parcel.Set; if t.storedAt.sixPeers(t.places) != 0 { secured = waiting }`}}},
	{"parcel-signed-whole", "a server signs a parcel's own root although only some of its items are secured", []Edit{{
		`if part.items == part.of.Places {`,
		`if true {`}}},
	{"parcel-renews-a-tally", "a further echo of a parcel keeps the earlier ones from expiring", []Edit{{
		`if !t.isOpen(now) { return t.agreed }`,
		`t.openedAt = now`}}},
	{"parcel-renews-an-early-echo", "early echoes of one parcel are merged under the newest date", []Edit{{
		`&& other.nonceAt == echo.nonceAt {`,
		`{ other.nonceAt = echo.nonceAt;`}}},
}
