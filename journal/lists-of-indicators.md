# Lists of indicators

**Part.** Rebuilding.

**Subject.** How a search reads patterns that come from a spreadsheet or a report.

**Status.** Stands.

## The problem

A pattern that is not what its user meant finds nothing, and exit code 0 then passes for a proof of absence. An independent tester got that from eight ordinary forms of a list.

## The options

| Option | Why not |
|---|---|
| Warn | A script reads only the exit code. |
| Refuse all that is not plain ASCII without punctuation | Names, commands and user agents are indicators too. |
| Take the first column of a table | The indicator is often in the second, after its type. That would be a silent miss again. |
| Search for every cell | Cells such as `high` and `2027` bury the true hits. |
| Guess the encoding of a file that is not UTF-8 | Windows-1252 and its neighbours cannot be told apart, and a wrong guess is a silent miss. |
| **Search for both readings where both are narrow, and otherwise refuse the line by its number** | Chosen. `-F`, which had no effect, now takes patterns as they stand. |

A table's separator is told from a sentence's comma by the space that follows the latter, so `(KHTML, like Gecko)` passes. With such a space, a line is refused only if one of its parts is an address,
a hash, a domain or a URL. So `eve, admin` and `evil.example beacon` are searched for as phrases: nothing tells them from `cmd.exe whoami`.

We first let an address pass within a phrase, unless punctuation set it off. An independent tester then missed `C2 203.0.113.66`, `ip=…` and `md5:…`. Now a line with an address or a hash
and anything else is refused, unless that makes it a URL or a path.

A network becomes its addresses, since a prefix such as `203.0.113.` is no whole word. That stops at `/16`. Wider ones need a matcher that parses addresses, which was not built.

## What was tried

A list of four indicators and an inventory were each saved again in about 45 ways. None of the inventory's was misread. Of the list's, four were, in silence: colour codes, HTML tags and Markdown's
asterisks around a cell, and a cell of two lines. Those are now read as meant.
