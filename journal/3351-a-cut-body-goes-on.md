# A body that is cut goes on from where it was

**The problem.** Over a line that is up for 10 s in every 30, 11.5 MB never arrived: the parts shared the line, none ended within 10 s, and each started again.
Larger bodies make it worse. One of 300 MB needs two minutes of 20 Mbit/s to itself.

| option | |
|---|---|
| smaller parts on a slow line | the cut of a matrix is part of its digest, and it helps no other body |
| ranges of a part, stored on disk | each route would need its own room, quota and collection |
| let TCP ride it out | the worker holds the part's memory meanwhile, and TCP's backoff misses a short spell of life |
| keep the handler waiting, and splice a new connection in | it too holds the permit for the whole outage |
| **keep the beginning, below the routes** | chosen. Only this was built |

**The design.** A request names its body. If it is cut, the server keeps the buffer, and frees the pages that have not arrived. The client asks how much is there, and repeats the request with the rest.
The route sees a whole body and checks its digest, so no route knows of any of this, and a wrong beginning cannot become a wrong matrix. A request that is not cut pays one header.
The beginnings are a cache: 15 minutes, half of the intake's memory, by user, and never a stranger's. A body above that size has the cache to itself.
x needs no state: any worker serves `Range: bytes=N-`, and the digest runs on across the tries.

**What had to be found out.**
- After an outage the worker may still be reading the old connection. So the question cuts that one.
- The worker is woken only for 512 KiB, so on a slow line the whole beginning lies in the socket. It shuts the reading side down, and drains it before it closes.
- A relay that broke every connection after 300 KB carried 1.14 times the bytes. Bodies under 1 MiB are sent unasked, and the question overtook their requests, which were waiting for the job's record. The question now waits up to 2 s for such a request, and the test's bound of 1.1 holds.

**The server's bounds** are as before: 40 KiB in 10 s, half an hour, and 10 s for a stranger. But progress is now the kernel's count, and the half hour is a deadline. It used to be a least rate, which would have been 167 KB/s for 300 MB.

**Left.** A body that arrived whole, and whose reply was lost, is sent again. So is one whose worker has died. Replies other than a job's x start again. Bodies above 16 MiB are untried, since no route takes one.
