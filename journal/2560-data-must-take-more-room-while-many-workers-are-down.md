# Data must take more room while many workers are down

**Found by** reading the promises. While nearly half of the workers are down, a large new job may wait for room.

**No fix is possible.** Of N workers, let L be live, and let f be a minority of N. An acknowledged job must outlive the loss of any f disks. All f may be among the live ones, just as the others return, and before anything is copied: never is more than a minority down. Those others have nothing of the job. So any L − f of the live workers must hold all of it, the L − f that hold least among them. Each of the rest holds at least their mean, so the whole takes L/(L − f) times its size, whatever the code.

| live of 256 | 256 | 192 | 160 | 140 | 129 |
|---|---|---|---|---|---|
| at least | 2.0 | 3.0 | 4.8 | 10.8 | 64.5 |

Once that is over five, our code gives up its slack, and takes only the two whole copies more than this bound. To store less would acknowledge what a covered fault can lose. Jobs that were acknowledged before go on, and so do new ones that fit. The sizing guide has the formula.
