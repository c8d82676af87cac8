# Bug 1471: whoever listens at a stopped room's fixed port is sent its token

**Open,** and the room cannot mend it. It was left over from [bug 09](bug-09-stopped-room.md), and a review of the promises, made within the project, listed it. In the case `1471-…` another user takes the port of a room that has stopped.
A program that calls as the guide says sends that user the token and a document's name, and takes the reply for the document. A tab that is reloaded there shows that user's page in the same way.

**Cause.** The caller is `curl`, a browser or any other program that speaks plain HTTP, and it sends its request before it has heard anything. No program of ours is running then, and the system gives a free port to anybody.

**What was weighed.** The last two were tried on Linux, with plain sockets and two users.

| Way | Why not |
| --- | --- |
| Refuse connections from other users | It only spoils the stolen token. The name, an upload and the forged reply are as before, and a service under another account could no longer call the room |
| A socket in the file system, or TLS with a pinned key | Either ends it for the programs that are changed to use it. The address that the guide promises would have to go |
| A process that holds the port for ever | With `SO_REUSEPORT` it keeps the other user out, and lets the next room in. But the other user listens as soon as it ends, as at a logout, a service's stop or a restart |
| A closed connection that lingers on the port | It keeps the other user out for a minute, and the next room as well |

**Why no fix keeps the API.** The guide promises that `curl` works at `http://127.0.0.1:PORT/TOKEN/`. After the computer starts, and before any program of ours has run, nothing that we do can change who may listen there or what `curl` sends first.
So a fix must change the caller, or have the system's administrator reserve the port.

A port below 1024 is closed to other users on Linux. A new address at each start, which is the default, is open to this only for a caller that outlives its room.
