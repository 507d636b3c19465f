# A log that was followed by a link of another name could be read twice

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If `web` is followed, and a followed link is pointed at `web-2` beside it only after the start, or through another mount, lines of `web-2` can be in the stream twice with no finding. Follow it by its own name.

**Breaks.** 10.

**Shown by.** `TestALinkThatIsMadeToAFileOfAnotherFollowerRepeatsNothingInSilence`.

It is fixed for a link that is there at the start, and open for one that is pointed at the file later.

**Found by** a tester who attacked the fix for [links to a folder](followed-logs-behind-different-links.md).

**How it showed.** With `--follow logs/web --follow other`, where `other` was a link to `logs/web-2`, a line of `web-2` was in the stream twice, with no finding. Nothing was lost.

**Cause.** A name was left to another follower only if it fitted the last name of that one's path as it was given. So the follower of `web` took `web-2` for a rotated file.

**Fix.** Each follower resolves its own path before each listing, and tells the others where it leads. They leave that name and its rotated files alone. A link that its follower would refuse for its owner counts for nothing.
Nobody resolves another's path, so a file system that hangs holds up no other follower's reading.

**Cost.** A follower's start waits until all have resolved their paths, for at most a second. Each listing resolves one path more.

**What is left.** The others go by what they have been told when they list their folder. If a link takes over a second to resolve at a start, or is pointed at a file that another follower has open already, that file's lines can still come twice.
So they can if the link reaches the folder by another mount than the other path does. A note whenever two followers have one file open would cover all three. That has not been built.

**Tests.** `TestALogThatIsFollowedByALinkOfAnotherNameIsReadOnce` fails without the fix. `TestWhichNamesAreLeftToTheFollowerOfALink` and `TestAFollowerThatHangsDoesNotKeepTheOthersFromStarting` are in `internal/host/input`.
`TestALinkThatIsMadeToAFileOfAnotherFollowerRepeatsNothingInSilence` is expected to fail.

**In detail.** Lines can come twice with no finding in a few cases that two fixes do not reach: [a followed link that is pointed at a file which another follower has open, or that leads there by another mount](followed-log-behind-a-link-of-another-name.md), and [a journal that is uploaded again to a collector of over about 90 machines](journal-record-uploaded-again.md). (`TestALinkThatIsMadeToAFileOfAnotherFollowerRepeatsNothingInSilence`, `TestAPositionKeepsTheDateOfEachMachineThatItHasANumberFor`)
