# One stolen host makes an honest server's whole list unreadable to its peers

Fixed.

**How it showed.** With three servers out, five others stayed `catching-up`, and a restarted one stayed `starting`.

**Cause.** A peer refuses a list with more than 128 stretches for one stream. Holdings gave more if a doubt lay between sections, or if a loss had divided a chain.

**Fix.** `Holdings.Stretches` joins the sections in the middle until at most 128 are left.

**Cost.** The joined stretch says only that something may be held, so peers ask for its outlines.

**Test.** `TestStretchesAlwaysFitOnTheWire` in `internal/server/store`, and `TestAThiefCannotMakeAServersListUnreadable` (tag `slow`) in `internal/server`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
