# A thousand machines

## The questions

One machine holds neither 40 shards of 4.4 GB nor 840 workers that differ in speed, so these take many.

1. With the first tenant's 400,000 full documents on 21 one-core workers a share, what does a caseworker wait at the peak with 6 shares down? Is that within 30 ms of what 20,000 documents take without workers?
2. Where does that time go? A read then waits for 16 workers in each of 32 to 34 shares. Is it better to ask spare workers at once, or when one is late?
3. What is the highest rate, and what is full first?
4. Is any read refused, or anything wrong or lost, when 6 shares and a twentieth of the workers are lost, when it is partitioned, and when its power is cut?

We asked for 1,000 machines, and more than 500 were refused. So a share gets 10 workers of two cores, in 8 slices, which are about as many cores.
