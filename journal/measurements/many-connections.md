# What open devices cost a relay

## The problem

A reader that follows the library keeps its connection open, and calls twice a second. With 60,000 devices and 16 relays that is 3,750 connections
and 7,500 calls a second at each. A device may take 200 KB, its parked query of 65 KB included, and all must be back within a minute of a restart.
No relay had ever been measured with thousands of connections.

## The measurement

[`connections.rs`](../../testing/trial/examples/connections.rs) starts a small library with a relay of two threads. Each of 3,750 devices has its own
credential, sends 65 KB once, and then asks for the relay's status twice a second for 30 s. Then the relay is killed and started again.

```sh
cargo build --bins --examples && target/debug/examples/connections target/debug/lanternfold transport
```

These figures are rough. They are from the test profile, over loopback with no delay, on one 32-core machine with a load average of 80 to 180. In some runs
the devices' own process was short of processor time. Memory is the relay's resident size, without the kernel's sockets and without a parked query.
[Every run](../../bench/results/many-connections.csv) is kept. A time of 90 s means that some devices were not back by then.

| Route | | KB for a device | µs for a call | Seconds until all are back |
| --- | --- | --- | --- | --- |
| Our transport | before | 21, 21, 22 | 32, 33, 35 | 6, 12, 15 |
| | `ee114e5` | 19, 19 | 31, 37 | **90**, 1 |
| | with a grace | 19, 19 | 41, 29 | 1, 3 |
| The front, from a host with 128 connections | before | 6 | 47 | 3 |
| | `ee114e5` | 4, 4 | 37, 42 | 4, 1 |
| | with a grace | 4, 3 | 50, 37 | 1, 1 |
| The front, with HTTP/2 from each device | before | 73, 68, 72 | 81, 80, 84 | 43, **90**, **90** |
| | `ee114e5` | 65, 64 | 61, 64 | **90**, **90** |
| | with a grace | 64, 64 | 74, 60 | 4, 19 |

"Before" is the code just ahead of these changes, whose connections were those of `8ac5056`.

So memory was never the trouble, and the calls take a quarter to a half of a core. Coming back was. A pass already cost a signature check only the first time that a front saw it.
Connecting already took only TCP and TLS, and a test now holds it to that.

## What changed

- **A stranger keeps its place for 250 ms.** There are 512 places for connections that have yet to show who they are, and a newcomer took the oldest's.
  With 7,500 tries a second each had 68 ms, which a busy relay could not meet, so it spent its time on handshakes that it then broke off. In one run 3,430
  devices stayed out for as long as we watched. Now newcomers wait in the system's accept queue, and about 2,000 a second get a fair try. The price is that a
  flood of more connections than that fills the queue, even if they are silent, and keeps other newcomers out.
- A call that can be answered at once is answered on its connection's own task, with no second task and no timer. On our transport that made no
  difference that these runs can show. With HTTP/2 it saved a tenth to a quarter.
- An idle connection has no timer. TCP's keepalive frees those whose devices have vanished.
- A connection no longer keeps the memory of its handshake.
- Accepting a connection no longer looks through all 512 strangers.
- A device whose handshake was displaced waits a random time, which doubles up to 2 s. One whose relay is down does not back off: a refused
  connection costs nothing, and readers should find a node as soon as it is back.

## Wrong guesses

We expected that backing off, and a rate for handshakes, would be enough to bring a crowd back. Not every client backs off, and a rate
made it worse: a handshake that waited its turn was displaced just as it got it.

We expected the tasks and timers of a call to matter, and they hardly did. Our first generator let the host open any number of connections, and drowned in them. Its two
rows are in the data, and not in the table.
