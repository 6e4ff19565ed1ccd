# Uploads take turns on a line

**The problem.** An office's uploads share one line, and TCP shares it evenly. So all end late, and a small one goes at a third of the speed. The order at each worker ([0511](0511-uploads-one-after-another.md)) does nothing, since no part waits there.
The senders are different users on different hosts, and neither they nor the service know who shares a bottleneck.

| option | why not |
|---|---|
| a lock on the sender's host | an office has many hosts |
| the service grants one upload for each address | one address may hide several lines, and one line several addresses. A sender that its cores limit would hold a line that it cannot fill |
| priority by delay, with no messages: a smaller upload aims at a longer queue | a router that drops shows little delay. By accident we built this ([4101](4101-a-ceiling-from-losses.md)), and the loser got 4% whatever its size. Otherwise not built |
| **a board that decides nothing, and a trial by the senders** | each change of turn takes some seconds |

[giving_way.hpp](../src/client/http/giving_way.hpp) has the rule. A limit delays only the start of a body. One that crawled would hold a worker's memory, which the leader's parts need.
So a client may no longer start 400 bodies at once, which would be 13 s of a shared 1 Gbit/s. It starts two seconds' worth.

**The order.** Least-left-first starves a large upload, and first-come blocks a small one. "Due at the start plus twice the rest's time" does neither, and the one that is served moves ahead, which breaks ties.

## Measured

Seconds to the last byte, on a local cluster of eight workers behind one emulated line. One run each, on four cores of a machine whose load was over 100.
Two raw uploads of 512 MB begin together on 200 Mbit/s, and one of 128 MB ten seconds later:

| | small | first large | second large |
|---|---|---|---|
| the line's best schedule | 5 | 26 | 46 |
| before | 30.7 | 48.9 | 49.3 |
| turns alone | 14.0 | 41.7 | 53.2 |
| and a window that aims at a shorter queue after losses (dropped) | 10.5 | 48.7 | 60.7 |
| **and the ceiling from losses** | **12.6** | **35.5** | **48.5** |

A change of turn costs about 5 s of even sharing: 2.3 s of watching, and the bodies that are on their way. That is much here, and little beside the minutes of a real upload. No run at the full size has been made.

Coded, on 50 Mbit/s, a small upload whose best is 15 s took 27.4 s. Its rival's eight slabs of 6 MB needed 18 s to drain. With at most four such bodies it took 24.4 s. A trial is too slow where one body takes seconds.

## What the model found

`giving_way_test.cpp` plays uploads of 5 to 80 GB as a fluid.

- **Three equal uploads all ended last.** Each compared its own fresh figure with the others' older ones, and found itself ahead. Now all are carried forward to one moment.
- **A large upload under a stream of small ones was due too late,** since each judged the line by its own share. Senders now report the line's speed as their trials found it.
- **That upload still takes about 830 s, where we had guessed 600.** The stream overloads the line, and ten uploads pile up. By reading, what one gives up is then spread so thinly that its trial finds no rival, and it goes on sharing evenly. The large one gets more than an even share, so it does not starve.
- A first version made a trial whenever anybody ahead was busy. With twelve jobs on six lines in one /24, that would have cost each 13% (calculated). Now the older of the two must have slowed down, and such uploads lose under 4% in the model.

**Left.** Senders of a shared run, such as MPI ranks, and pipes do not report. They take their even share of a line.
