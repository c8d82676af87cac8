# Bug 101: after throttling a download, a relay could hold the next pin for ever

**Fixed.** An attempt that started again stayed in the phase of downloading, which was never late.

In Rust a download is now [late like any other step](bug-57-seeds-that-fail-by-chance.md) once no bytes come. The page's reader goes back to the phase of pinning. An honest relay may throttle a download, so the attempt still starts again.

`a_relay_that_throttles_a_download_cannot_then_hold_the_next_pin_for_ever`, and the test of that name in `lateness.test.ts`, failed without the fix. It cost nothing.

**Tried again.** A review made within the project, apart from the code, read both readers for another way to stay in a download without bytes, and ran both tests. It found none.
