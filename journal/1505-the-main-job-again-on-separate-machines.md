# The main job again, on separate machines

**Questions that one machine cannot answer.** Its pages stay cached, its cores are all alike, and it has no tunnel.

1. On 64 machines at n = 125,000, which have the same 2 GB each: do rows that are kept warm spare the cold reading? Does sparing slow readers shorten compressing? Where does each phase's CPU time go?
2. On 256: what does a crash cost now, what do the greetings gain, and how long is it from one host's last byte to the answer?
