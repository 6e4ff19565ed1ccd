# The main job again, on separate machines

**Questions that one machine cannot answer.** Its pages stay cached, its cores are all alike, and it has no tunnel.

1. On 64 machines at n = 125,000, which have the same 2 GB each: do rows that are kept warm spare the cold reading? Does sparing slow readers shorten compressing? Where does each phase's CPU time go?
2. On 256: what does a crash cost now, what do the greetings gain, and how long is it from one host's last byte to the answer?

## Every run

`dam`, in seconds, one run each. With *faults*, every worker stops for 2 s in 30 and one crashes. Every answer in this table was verified without the service.

| seed | | last byte | answer | acknowledged | solve | ordering | compressing | rounds | root | refining |
|---|---|---|---|---|---|---|---|---|---|---|
| | **64 machines, n = 125,000** | | | | | | | | | |
| 21 | from all, healthy | 27 | 60 | 86 | 30 | 2.3 | 8.3 | 5.9 | 0.8 | 12 |
| 22 | the same without warm rows, and with no reader spared | 24 at most | 58 | 85 | 34 | 4.3 | 8.9 | 6.4 | 1.4 | 13 |
| 10 | from one host, faults | 156 | 216 | 221 | 52 | 6.4 | 10.5 | 9.4 | 2.1 | 20 |
| 13 | from all, faults | 36 at most | 100 | 134 | 64 | 6.0 | 21.5 | 10.5 | 2.4 | 19 |
| | **256 machines, n = 250,000, from all** | | | | | | | | | |
| 31 | healthy, no greetings, at `24f1cf21` | 33 | 106 | 166 | 66 | 11.2 | 16.4 | 11.9 | 4.2 | 19 |
| 32 | healthy; the nodes' second matrix | 59 | 126 | 207 | 62 | 6.5 | 14.6 | 10.3 | 3.6 | 23 |
| 5 | faults, at `fcae76f2`; the crash ended an epoch | 63 | 178 | 218 | 107 | 9.6 | 18.6 | 14.2 | 2.3 | 30 |
| 15 | faults, at `0404f30a` | 64 | 153 | 195 | 82 | 8.0 | 22.5 | 14.5 | 3.5 | 30 |

**These 256 machines were slower than those of [1362](1362-the-new-solve-on-256-machines.md), and we did not run the old code on them.** So the times show neither a gain nor a loss.
They had no AVX-512, and about ten at a time lost 50 to 70% of their core to their hosts. The median machine wrote its rows in 13 to 17 s, and the slowest in 33 to 51.
[1506](1506-warm-rows-and-slow-readers.md) and [1507](1507-lost-parts-come-back-within-the-epoch.md) have each change.

**Greetings** stay. With them, ordering and compressing took 6.6 s less. But all three runs with them had their last byte 26 to 31 s later than the one without, each for one to three machines. We cannot tell how much of that the handshakes caused.
Where one host sends, the workers' cores are idle meanwhile.

| on the same 256 | the client had x | |
|---|---|---|
| one load case, after seed 31; after seed 15 | 24; 20 | both verified |
| a hundred, after seed 32 | 166 | Its check was stopped. One helper was on a machine that had lost half of its core, and all the others' passes waited for it |
| `dam` 250,000 as a model, faults: from all entries; by cross approximation | 99; 71 | both verified. 13 and 15 s went on accepting it. The second ordered in 1.9, compressed in 4.5, ran its rounds in 13.2 and refined in 30 |
| `dam` 1,000,000 as a model, faults | 428 | **Its independent check had not ended when the machines went back.** It was accepted in 25 s, ordered in 6.9, compressed in 12.3, ran its rounds in 68 and its root in 5.5. It had no fine copy, so 13 passes took 275 |

## What is left

- **Not run at the full size:** from one host, from one site, and `valley-top`. On 64 machines, one host's last byte to the answer took 60 s, with the median machine idle for over two thirds of it.
  The commit took 5, the roll call 1.6, and storing and showing the answer 5. Each of those waits for paused workers once or twice.
- **The second level** takes 4.6 to 10.5 s for five tasks in a row, while the patches are filled.
- **At n = 1,000,000 the first round took 43 s.** Each host asks each of 977 strips by itself, and its twin too after 0.4 s. Six live workers were given up meanwhile, as their connections timed out. Asking each holder once would make a quarter of the calls.
- **The commit of 28 s** in 1362's run 10 was not reproduced. By reading: if a home has died with only copies, a commit without digests takes three inventories in a row, its sender two more, and the client then sleeps 3 s. Each waits for paused workers. Two now go side by side, which is not timed.
