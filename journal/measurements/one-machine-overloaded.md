# One machine, overloaded and with 6 down

All 40 servers, a relay and the generator on 32 virtual EPYC cores without GFNI, with 20,000 full documents (5 GB) and 10 writes a second. The figures are reads answered a second, run by run.
Each table is another sitting, and the machine's speed varied, so compare only within one.

## With 6 paused

`bench/capacity NAME RATE --down 6 --seconds 25`, alternately. The aim was twice what `4d0bcc67` answers, or 1.5 times without GFNI.

| Offered | `4d0bcc67` | `7ee22f46` | Processor time for a read, in ms |
| --- | --- | --- | --- |
| 200 | 93, 93, 101 | 97, 104, 92 | 221 to 248 before, and 228 to 238 now |
| 510 | 100, 57, 80 | 82, 69, 100 | 247 to 322, and 240 to 309 |

**The aim is missed: no gain shows.** The servers have four fifths of the processor time, as before. We took no profile. The host was busy in this sitting: the cores waited for it about a fifth as long as they ran.

## Three times the capacity

`bench/capacity NAME RATE --seconds 25` at `d292ea88`, with all servers up. We take the best run at 170 for the capacity, which is rough.

| | Offered 170 | Offered 420 | Of the capacity | Aim |
| --- | --- | --- | --- | --- |
| Through a relay | 123, 106, 143 | 137, 136, 143 | 95 to 100% | 90% |
| `--direct` | 115, 122, 157 | 120, 126, 126 | 76 to 80% | 70% |

How soon the wait is back to the usual was not measured.

## What holding back gained

Readers without a relay now [hold back from full servers](../bugs/bug-700-overload-without-a-relay-collapses.md#holding-back). Offered 450 for 20 s, alternately, `7818ce40` answered 136, 67 and 116, and `7ee22f46` 118, 143 and 110.
**Three runs show no gain here,** except perhaps in the worst. At this size a scan costs so much more than a refusal that the old version hardly collapsed. The run that first showed the bug, of 2,000 documents on 4 cores, was not repeated.
