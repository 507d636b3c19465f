# A hold on `web-*` left out `WEB-2`

Fixed.

**How it showed.** The guide enrolls `$HOSTNAME`, in whatever case that has. A hold's pattern had to match the case, and nothing said that it had missed a host, whose evidence would then expire.

**Fix.** A hold matches in either case, also one that was placed before. No new name may differ from an enrolled one only in case.

**What was not done.** Making all names lower case would break those that exist, and every script that passes `$HOSTNAME` on. A grant still matches the case, since ignoring it would widen grants that are signed already.
`grant` names the hosts that it misses in that way.

**Tests.** The script `holds.txtar`, and `TestASightingGoesBeyondAHold` in `internal/server`.
