# Bug 1471: whoever listens at a stopped room's fixed port is sent its token

**Open,** and the room cannot mend it. It was left over from [bug 09](bug-09-stopped-room.md), and a review of the promises, made within the project, listed it. In the case `1471-…` another user takes the port of a room that has stopped.
A program that calls as the guide says sends that user the token and a document's name, and takes the reply for the document. A tab that is reloaded there shows that user's page in the same way.

**Cause.** The caller is `curl`, a browser or any other program that speaks plain HTTP, and it sends its request before it has heard anything. No program of ours is running then, and the system gives a free port to anybody.

**What was weighed.** None of these was built.

| Way | Why not |
| --- | --- |
| Refuse connections from other users | It only spoils the stolen token. The name, an upload and the forged reply are as before, and a service under another account could no longer call the room |
| A socket in the file system, or TLS with a pinned key | Either ends it for the programs that are changed to use it. The address that the guide promises would have to go |
| A process that holds the port for ever | It is absent after a restart, and anybody may be first |

A port below 1024 is closed to other users on Linux. A new address at each start, which is the default, is open to this only for a caller that outlives its room.
