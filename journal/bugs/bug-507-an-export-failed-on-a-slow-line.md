# Bug 507: an export failed on a line of 10 Mbit/s

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. With all servers up and no write, an export of 60 MB exited with 4 after a minute, with a tenth saved.

**Cause.** Eight stripes were always under way. They shared the line until nearly all their calls had run into the limit of 30 s, and the next call for the catalog then failed too.

**Fix.** An export or an indexer begins with one stripe, and has no more under way than the line has so far carried in 5 s.

**Test.** `a_slow_line_is_given_one_stripe_at_a_time_and_a_fast_one_many`, which fails without the limit. The first case now exports all in 74 s. At 5 Mbit/s it takes 166 s.

**Cost.** The first stripe is read alone. One stripe must still come within 30 s, so full slots need about 3 Mbit/s, by arithmetic. A line that slows down a lot midway is noticed only gradually.
