# A ceiling from losses

**The problem.** Behind a capped line, TCP sent 145 GB to deliver 81 ([3700](3700-where-the-time-goes-at-the-full-size.md)). The first guess was the 400 requests.
But a client's window aims at 0.2 s of delay, and a router that holds less never shows that much. So the window grew without bound, and BBR does not slow down for losses.

Bytes offered to an emulated line of 20 ms over those that it carried, with the time to the last byte. Raw uploads, on a busy machine. The floor is 1.00.

| | 200 Mbit/s, 100 ms of queue, three senders | 400 Mbit/s, 20 ms | 1 Gbit/s, 20 ms, two runs |
|---|---|---|---|
| before | 1.35; 49 s | 1.31; 16.3 s | 1.43, 1.40; 9.6, 9.6 s |
| fewer requests, and turns ([4100](4100-uploads-take-turns-on-a-line.md)) | 1.14; 53 s | | |
| and a shorter target after losses | 1.02; 61 s | | |
| **and a ceiling after losses, in its place** | **1.02; 49 s** | **1.03; 15.3 s** | **1.06, 1.05; 9.6, 10.1 s** |

**The shorter target failed.** It kept the rule of the window, and could not be fooled by random losses. But two senders came to different targets. The one with the longer target kept a queue, and the other sank to 1 MB/s of 25.

**The ceiling** falls by a fifth when over 2% is sent again and a queue shows, and rises slowly. That is fair between senders, as TCP's own rule is. Without a queue it takes 12%, so that a lossy line is left to TCP, as in [3352](3352-the-client-measures-its-line.md).
It stays above 96 KiB for each site. So on 50 Mbit/s with 50 ms of queue, two senders still offered 1.08 to 1.12 times their bytes.

It was not measured behind the cap of separate machines, whose queue is not known.
