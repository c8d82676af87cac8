# Bug 243: tests of the page and the TypeScript reader failed on a very busy machine

**Closed** by [Retries without a deadline](../decisions/retries-without-a-deadline.md): reads from starved nodes complete. What follows is from before that.

**Partly fixed.** This is more of [bug 56](bug-56-tests-that-fail-by-chance.md). A whole run shared 32 cores with other work, at a load average of 400 to 700. Fourteen of these tests failed once each, three of them in a run beside it.

| Test | Cause | Now |
| --- | --- | --- |
| "A device that is far behind catches up" | The register's sync took too long. We then measured 0.95 s for one of 200 bytes | **Not changed.** Keeping the libraries in memory was tried, and taken back as less strict |
| "The traffic is the same for rare, common and absent words" | A request for a sign of life reached the proxy after the last answers. We take it to have crossed them | The proxy holds a slow reply for 400 ms more, with beats. A request that comes meanwhile is not excused: see below. Likewise for openings |
| "A rate applies to each person" | It took 24 s in place of 2, and so the rate allowed all 24 calls | It sends until at least 8 must be refused, and allows no more than the rate does in that time. A quick machine must refuse about 13, where it was 8 |
| "A library that is rolled back" | Nothing opened. By reading, Enter was pressed on the device's old list, which lacked the name | It waits for the name, as do two others with the same race |
| "A retrieval of 4 sends the same for any name" | Its queries were shorter by seven shares. Since bug 23 a first pin leaves out keys that come 200 ms late | The relay waits for them ([bug 340](bug-340-a-first-pin-lacked-keys.md)), and the test is as it was |
| "The traffic is the same for a PDF and a text", in Firefox | Two connections closed, in a test that took 130 s. We take them for an earlier page's, which Firefox keeps for 115 s | Firefox keeps them for an hour |
| Eight others | A read met its deadline of 4.4 s or pinned twice, or the only relay or the librarians could not be reached | **Not changed.** These limits are the product's own, and a starved machine does not keep them |

One of those eight, a first read after signing in, still passed with every sync held up, so the disk was not its cause. A first read took 2 and 3.7 s at that load.
The tests' tap no longer closes idle connections, which could also have passed for a relay that cannot be reached. We did not bring any of these failures about on purpose.

**A second run had the machine to itself,** and still reached a load average of 430, since every suite and three builds ran at once. The TypeScript reader's tests shared 16 cores with both browsers, and
at least six of them missed the reader's deadline or met a late relay. So `scripts/test` now runs the builds, three sets of suites, and the simulation in turn. That changes no test's limit, faults or load, and should take about 25 minutes longer.
It does not make the product any better on a starved machine: see [bug 244](bug-244-a-starved-device-waits-without-limit.md).

In that run "a refusal takes the place of an older, better status" also failed, in Chromium. By reading, it opened a document before the seventh server had died of its signal. It now waits for that, and demands the same.

So did `a_direct_reader_corrects_three_liars_and_names_them`: 3 of its 83 reads failed verification, and none gave wrong bytes. That is [bug 341](bug-341-a-late-answer-left-liars-uncorrected.md).

**A second check of these changes,** by reading, found three that were less strict than before.

- Five tests had a tap ask again until a pin had every key. That is taken back, and three new ones compare the traffic with four keys withheld.
- Holding a slow reply widened by 400 ms the time in which a request for a sign of life was excused. Now each opening and search needs a visit with no such request after its answers were ready, as at first.
  A visit with one during the hold is compared in all else and made again, and four in a row fail the test. A request after the answers have left fails it at once.
- Running the suites in turn removes a contention under which reads were refused. **That is still open:** `known_bug_243_reads_complete_although_every_node_is_starved` shows it in the simulation, and is expected to fail.
  A reader cannot tell such nodes from ones that will never answer, which it must refuse within 5 s.

Two more were mended by reading. A test of `close()` failed if the first librarian was late with its status, and one of replayed offers if its first pin was repeated.
