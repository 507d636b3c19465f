# Calls through a third site

**Part.** Saving.

**Subject.** How servers agree while the link between two sites is cut.

Agreement takes seven servers that hear each other. With sites of four, three and three, one cut link and one server down left no such seven.

| Option | Why, or why not |
|---|---|
| Sign each frame of echoes, and let anyone forward it | An echo's tag is under the key of one link, so signed frames would need whole names: 32 bytes for 12, and a signature check for each frame. |
| Forward only echoes, under a key that the two ends share | A server that hears only five peers also cannot finish a start (R16), and late echoes need questions. Each of those would need forwarding of its own. |
| **Pass the whole call on, as bytes** | Built. TLS already runs from end to end, so there is no new cryptography, and lists and questions go the same way. |

The first sketch tried a detour after each failed call. A server that is merely down would then have cost each peer a handshake with a helper twice a second. So a detour is for a whole site,
and begins only if a server of the third site says that it hears that site.

**What is left.** A link that is cut between only some servers of two sites gets no detour. A lying helper can delay echoes by just under a second. Repair through a helper is paid from the same account
as the echoes, and may delay them. A helper's own socket to the far server is charged to no account, so each peer can take up to twice its number of files. None of this has been measured under a fleet's load.

## When a detour begins

[The protocol](../docs/protocol/saving.md) has the rules and their reasons. These are the details that it leaves out.

**A cut link between two sites** need not stop that. A server that reaches nobody in a site, while a third site hears it, has the servers there pass its calls on, in turn.
They only copy bytes, and TLS runs from end to end, so a liar among them can forge nothing. One that delays echoes by a second is passed over. The **detour** begins within about ten seconds, and ends once the direct way works.
