# Second copies go before parity

**Known** from [4211](4211-the-peak-at-the-full-size.md): at the peak, parts had one copy for minutes. A review found two causes by reading, and both showed in the simulation.

**Causes.** A queued job's parity travels in the solves' class, and so passed other jobs' second copies, which travel in the uploads'. And a copy that met any error was forgotten until a scanner noticed.

**Fix.** Before a worker carries out an order for parity, it sends the second copies that it owes at that moment, in the parity's class. Early parity waits while any is owed, and no longer only for its own slab's.
A copy that nobody takes stays owed. It is tried again after 2 s, and then up to every minute, unless an inventory shows that repair has made it. It holds up no parity meanwhile, or one full site would stop all acknowledgements.
A copy that is only hurried still leaves the promised room free, since nobody has claimed room for it.

| not chosen | why |
|---|---|
| A deadline after which every copy takes the solves' class | It would slow the solves at the peak, even while no parity is sent |
| One order for the whole cluster | Each worker would have to ask all before each batch |

**Tests.** `SecondCopies.*`.

**Cost.** An acknowledgement can wait for other jobs' copies, up to two minutes for each batch. **None of this has run at the peak,** so whether parts there now get their copies in time is not known. Parity that a small upload sends with its own first copy does not wait, and nor does repair's.
