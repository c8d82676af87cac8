# The peak with 6 servers down

## The questions that need many machines

On one machine all 40 servers share one memory and one scheduler, so none is slow by itself and sending is nearly free. Both decide the wait with 6 down.

1. With 34 servers up, is it better to wait for all of them with two sums each, or to do without one or two at three or six sums? How long is a straggler worth waiting for?
2. Do scan threads that go round with tiny batches delay the answers?
3. What are the waits at 400,000, 200,000 and 20,000 documents, in turn with `4d0bcc67`?

The smallest cluster that answers them is that of the earlier figures: 40 servers of 8 cores, 40 ms from 16 relays of 4, with a librarian and 13 generators.
