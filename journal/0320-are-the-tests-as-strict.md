# Are the changed tests as strict as before?

**Problem.** Encryption, users, complex systems and the queue's new order changed some 65 files of existing tests. A test that is
edited along with the code can stop seeing what it was written for. So each change since e396cfb was read against the old test,
and so were four changes of the product that had few tests or none.

## Tests that had become weaker

| test | what was lost | now |
|---|---|---|
| a bit flipped on the wire | TLS catches it first, so nothing showed that a connection heeds the frame's checksum | runs with TLS and without |
| a black-holed connection | ran only in the clear, which is not the default | has an encrypted twin |
| the dashboard's straggler | ran a fiftieth of the time, not a tenth | a tenth again. It passed on 32 cores at a load near 25, and on 2 cores |
| complex kernels | two tolerances were doubled, for excesses of 3 and 5% | √2 times the old ones |
| resumed refinement | one recalled reply was enough, not two | two |
| the choice of kernels | nothing asserted the defaults | asserted |

The complex tolerances could not go back all the way. On five random matrices of the same size, LAPACK's own residual is 0.97 to 1.25 times
the old bound for the multipliers, so that had passed by luck. √2 is the factor by which a complex product rounds further than a real one.

The audit now lets a command that it has frozen end within 5 s of being let go. That is right, since no process can keep a timeout while it is
stopped, and others are judged as before. It had no test, and now has one each way. The storm now fails if its intruder made next to no requests.

**As strict as before:** the simulation's auditor (real entries draw the same noise and get the same tolerances), the storm (a fifth of its
matrices are complex, from a random stream of their own), the eviction test (a wider search finds more of what must be gone), and the tests of
voters, precision and the API. The queue's unit tests state a new order, so they cannot be compared; its cluster tests are unchanged.
The test of long polls now reads past a reply to find the connection closed. Idleness could close it too, but the test also demands that the count of displacements rose.

## Two bugs in a crowd

The simulation gave its settings to the workers, but not to their etcd clients. So the client's half of [holding back](0203-a-crowd-at-the-voters.md)
had never run there, whatever the number of workers. It does now. Twelve seeds with 200 workers and four with 260 pass, eight of them with the loss of every voter.

**A spin.** A report of the coordinator's crash wakes the loop of looks, and only a look clears the report. A worker that holds back does not look, so it woke itself
for ever, without yielding. On a real clock that stops its event loop until the next look is due, up to 4 s among 1,000 workers,
just when a coordinator has crashed in an outage. On the simulated clock it never ends. The report now waits for the next look.

**Two silent voters.** A wary call has time for two voters, and asks its own site's first. If both are silent, it fails, and by the next try their
5 s of being asked last are often over. Simulated, with one site's voters paused and its workers then restarted:

| | before | after | without the client's holding back |
|---|---|---|---|
| 256 workers: all live after | 48.6 s | 4.3 s | 2.5 s |
| 1,000 workers: all live after | not in 200 s | 8.6 s | |
| writes that failed, of 30, among 256 and 1,000 | 1 and 5 | 0 and 0 | 0 among 256 |

A wary call's second voter is now in another site than its first, which adds no call. Asking a failed voter last for a minute was not tried: it would
still lose the first call, and would keep workers on distant voters long after any outage.

**Left alone.** After two sites of 1,000 workers were cut off for 11 or 21 s, 2 live workers were marked down for a moment (4 and 10 before the fixes; none among 256).
Presumably they were still holding back when their watchers were in touch again. They rejoin by themselves, so it costs time only.

**A wrong guess.** A crowd seemed to accept jobs from rebuilt voters. The test had paused the voters before the cluster was founded, so the new ones were rightly its first.

## Read, and found sound

- **Recollection** cannot pass an unverified x. A product is found by the SHA-256 of the very x that the gate is judging, it is kept only once it is whole,
  and the search reads replies only through pointers to const or without writing to them.
- **Forbearance** is bounded by three timeouts and by a twentieth of the budget for lost work, and a refused connection does not wait for it.
- **100-continue** had no test, because bodies in flight at a pause make the obvious one racy. A relay now keeps a heavy request's head from the worker until the
  client checks the worker's health, by when it has sent all that it will send unasked. With the waiting taken out of the client, the relay found 161,442 and 443,801 bytes.
  One flaw remains: a light request's failed health check, with its shorter patience, also counts for heavy ones during the next second.
