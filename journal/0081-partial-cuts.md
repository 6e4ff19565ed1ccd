# When the coordinator reaches everyone, and they do not reach each other

**The problem.** Of the simulation's first 700 seeds, four (94, 348, 400, 627) never finished. In each, the link
between two sites was down for good, and the coordinator sat in a third. Every worker answered its polls, so
nobody was blamed. Loading and refinement failed on a call between the two sites, the next epoch mustered the
same crew, and so on for ever. Workers did complain of crewmates that they kept losing, but only after six
seconds of one epoch, and these epochs were shorter. When a complaint did get through, it removed one worker
of a whole site that had to go.

**Options.** Remembering complaints across epochs would still remove workers one at a time, from both sites,
at a failed epoch each. Having every worker ping every other is a million connections at 1,000 workers.
Neither was built.

**Chosen.** After any fault, the muster has each worker ping the peers that it lost in the last minute and one
counterpart in each other site (`solve/link_check`). If nothing passes between two sites, the smaller is left
out. Other broken links are covered greedily. It costs a recovery two round trips when all links work.

**The reverse case.** A coordinator that reaches the voters and no other worker keeps its role, since its
heartbeat is fine. It solved jobs alone and could never store x at two sites (seeds 1193, 1764 and 1833, out of
1,000). Now it stands aside when an epoch fails after 15 s in which most live workers did not answer.

**Still slow.** With such a link down, a worker at either end sees parts as unprotected that a third site sees
as safe, so its commits fail until the client tries a worker elsewhere. In seed 123 that took over 100 s.
