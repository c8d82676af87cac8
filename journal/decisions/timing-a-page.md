# Who may time a page

## The problem

A review of `8ac5056` found four ways to time what a page does with a document. Its figures are from one virtual machine, over loopback.

| Attack | Result |
| --- | --- |
| After each fold, a relay sends an HTTP/2 ping every millisecond for a second | PDF or text: right 60 times of 60 in Chromium and 59 in Firefox. With 3 ms of jitter, 48 and 39 |
| A relay holds back a second tab's pin until the first tab is drawing, and times the queries that follow | 26.4 ms against 34.1, and 23.0 against 31.4 (z = 3.8 and 4.9) |
| A writer stores 4 KB of nested tiling patterns, which hold the page's thread | The relay saw the refreshes stop. The provider saw a poll of 5 s stretch to 13 |
| A relay times a link's retrieval, which left after its title had been laid out | 163 to 171 ms, but 184 to 189 for a title in many scripts |

## What we had believed

**That keeping threads apart was enough.** The network half had a worker of its own, and a test blocked the page's thread and saw the
queries leave. But the browser answers pings itself, where no script can delay them, and all threads share the processors. We had also moved only
the *steps* of a refresh into the worker. The timer that started it stayed on the thread that draws. And [our own measurement](page.md#what-a-relay-can-time)
had shown the leak between tabs, at 1% by chance. A second run was within chance, and we left it as a caveat.

This was the third review to find such a leak, and each time we had closed only the one that was found. So we looked for a rule:
while a device works on a document, nobody outside the tenant should be able to make it react.

## Taking the connection away

The page's host is trusted with everything already, so it now passes the page's calls on (`c5c7a15`). The other options were rejected by argument.

| Option | Why not |
| --- | --- |
| Close the connection before drawing | A script cannot close a browser's connections |
| Have fronts speak only HTTP/1.1 | A hostile relay chooses what its front speaks, and could time TCP or TLS instead |
| nginx's `proxy_pass`, with buffering and `proxy_ignore_client_abort` | See below |

We expected three lines of nginx to do. They do not, for two reasons. We tried it, and when a reply begins after the page has gone, nginx hangs up on the relay
whatever `proxy_ignore_client_abort` says. Worse, a relay's reply now comes from the page's own origin. It could be a script, or
carry `Alt-Svc` or `Link` and bring the browser back to the relay, or `Clear-Site-Data` and wipe the newest head. `proxy_hide_header` can only name the
headers that we know of. So the settings use nginx's JavaScript module, for a subrequest whose body and status alone are copied. The price is one more package.

A first version stalled on every reply longer than nginx's buffers, because a subrequest's buffered output waits for a turn to write that never comes. Pins
worked and retrievals did not. Only running the guide's own settings in real nginx showed that.

The host has costs. Every fold passes through it, which took nginx 0.4 ms of a core without TLS (2,000 exchanges of that size on a busy machine, so only roughly). The signs of life that a front sends are held back with the reply, so a page that waits over 300 ms asks for one. And
a retrieval that the page gives up runs to its end on the servers.

## Keeping sending and drawing apart

A relay can still make a page react, by choosing when to reply to a request that has a follow-up.

| Option | Outcome |
| --- | --- |
| One Web Lock, held while drawing | Worse than none. The other tab would send at the moment when drawing ends |
| A lock held from the click until a fixed time after the fold | It orders openings but not refreshes. A stalling relay, or a suspended tab, would hold up every tab |
| Send only at the ticks of a clock | The relay places its reply just before a tick, and learns whether the reaction made it |
| A random delay before every follow-up | It slows every opening, and repeated openings average it away |
| **A quiet of fixed length after each fold, announced to all tabs** | Chosen. It costs the opening itself nothing |

The quiet lasts about a second, because the first page of 30 real opinions [took 0.3 s at worst](page.md). A person's next opening in the same tab ends it. An opening in
another tab waits, and that wait counts against neither its deadline nor its relay. Otherwise six links opened at once could use up each other's deadlines.
That test found a mistake of ours in Firefox: a tab that slept through the quiet missed the answers that came during it, and reported that it had no relay.

Refreshes moved into the worker whole, timer and all. The title is shown when the retrieval has ended. PDF.js is stopped when it has drawn
for 2 s without a pause, since a person closes a tab that hangs, and a relay sees its requests stop.

**A worker is not always apart.** Renewals had moved into the worker too, and in Firefox still stopped while the page's thread was held. With that thread spinning for 3 s,
a worker's `fetch` left on time, and so did one that followed reading a body as a stream. One that followed `json()`, `text()` or `arrayBuffer()` left when the
spinning ended (Firefox 153). The calls to fronts happened to read streams. Those to the provider now do too.

## What is shown, and what is not

The tests check the rules and not the statistics, so that a busy machine cannot hide a failure in noise: that no ping is answered, that no browser holds a connection to
the relay, that nothing is sent in the quiet. Against `8ac5056`, in Chromium, the relay had 817 pings answered and saw the tab close. Another tab and a refresh both sent while the page
drew, no refresh left while its thread was held, a link's title was laid out first, and the nested patterns hung the page until the test was stopped.

We did not measure what remains: drawing that outlasts the quiet, a provider that pings, and `lanternfold open`, whose process holds the connections on the reader's own device.
[The threat model](../../docs/privacy-in-a-browser.md#who-can-time-a-page) lists them.
