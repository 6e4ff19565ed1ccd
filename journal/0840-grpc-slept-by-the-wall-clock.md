# gRPC's timers slept by the wall clock

Found by a run of the suite under load, with a wall clock that jumped by 22 s.

**How it showed.** Three tests failed just after voters were restarted. `may-stop` said yes and then "no word from voter3". Running workers were marked down, and `recover`
waited for them in vain. `recover` said "Only 2 sites have a live voter" 13 s after all were up. The tests were right.

**Cause.** Not the load. gRPC counts its delays on the steady clock, but its timer threads sleep until a time of day. A clock that is set back during such a sleep
delays every timer by as much, and the run's preloaded clock did that to every sleep. A worker whose connection to a voter had been refused then did not dial again for 22 s,
and a call to a silent voter outlasted its timeout.

`may-stop` also had a race of its own. The workers hear of a voter's return up to a second apart, so one could refuse just after another had agreed.

**Fix.** Once a second, by the steady clock, the transport's own thread redials the connections that have failed and ends the calls that are overdue.
`may-stop` gives an absent voter 3 s before it names it.

**Tests.** `test_workers_reach_a_restarted_voter_while_the_clock_is_set_back`, and `AbsentVoters.AreBackForEveryWorkerOnce…`.

**Cost.** One more wake-up a second in each node, and about five attempts a second to reach a dead voter in place of two. A refusal by `may-stop` takes 3 s longer while a voter is down.
