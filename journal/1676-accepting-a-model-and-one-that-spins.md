# Accepting a model, and one that spins

## Eleven seconds until a model is accepted

Among 256 workers that pause, each step that needs a given worker costs up to 2 s, and the commit had several.

| step | now |
|---|---|
| the trial got the file down a tree of three workers | it reads the store |
| a paused parent in that tree was passed after 3.75 s, a paused maker of b after 0.8, and one that tries the model after 10 | two unanswered pings, 0.5 s. Nobody is given up, so a false alarm costs only bytes |
| the first round opened 490 connections on each worker | the commit has the workers greet each other, as an upload does |
| the seal took an inventory, and then another that waits for the silent | see below |

One run on 256 slow machines then spent 0.35 s on the trial, 3.2 on b and 4.4 on the seal, and was accepted after 10.7 s. It had been 13 and 15 on such machines, and 11.2 on quick ones. The first round took 3.3 s, against 6.1.

**Our wrong guess** was that a glimpse would show the parity. More workers pause than the code has slack, so by reading, that run made three inventories in a row.
The glimpse and the wait for all now begin together, which should take 2 s. That is not timed. The model and b are still put with parity one after the other.

## A program that spins

It held a compute thread until its limit of 30 s, and most workers have one.

| option | verdict |
|---|---|
| threads of their own for models | a sound model would always compete with its own job's kernels, and for their cache |
| a lower priority for a slow program | an unprivileged worker cannot raise it again |
| **a task that has waited 0.3 s for a program gives its turn to the next** | chosen. By calculation, the turns of `dam` take 5 to 100 ms. The program then gets a fair share of a core, as any job does |

A sweep of spinning programs gets one such share for each running job.
