# A search missed what auditd, nginx, URLs and colours encode

Fixed.

**Found by** an independent tester.

**How it showed.** `search` exited with 0 and no hit for an address in auditd's `EXECVE`, `PROCTITLE` and `SOCKADDR`, and for `müller` in nginx's log. With `-w` it missed an address after `\x22`, `%20` or a colour code.

**Cause.** Only JSON's and rsyslog's escapes were undone.

**Fix.** [One function gives every view of an entry](../views-of-an-entry.md).

**Cost.** A search of auditd's records takes about a quarter more processor time. A wrong guess about an entry's form can cause a needless hit.

**Tests.** `TestAnEntryHasAViewOfWhatItStandsFor`, `TestWhatGrepFindsInAMessageIsFoundInItsEntry` and `TestSearchFindsWhatItsUserMeant`.
