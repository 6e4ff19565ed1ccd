# An estimate from a rehearsal

**The problem.** `farsolve estimate` should be within 30% on a cluster that has never run a job. The queue's model
([0210](0210-cost-model.md)) expects about half of the true time on 64 machines until jobs have corrected it, 40% at a time. It knows nothing
of uploads. Its readings are of one idle worker: a kernel's best tenth of a second, and one message to one neighbour.

| option | |
|---|---|
| the queue's model as it is | wrong by a factor of two when it matters most |
| solve a small trial job | not built: a small job is all round trips, and one client cannot load 64 machines |
| time disks and links, and add up what an upload does with them | not built: its profile is flat ([0131](0131-upload-cost.md)), so every term would need a constant |
| let all workers compute, send and store real blocks at once | chosen. Shared disks and cores, TLS and tunnels are in the readings by themselves |

By hand, one number explained the runs on 64 machines: with 37 MB/s a worker, the model's factoring came to 85 s for `dam` and 153 s in FP64, where 76 to 95
and 149 to 176 were measured. Such machines move 70 MB/s at the slow end, so we guessed that a job gets half of the slow quartile's rate.
The first rehearsal there read 74.9 MB/s.

**Forecasts, before any fitting** (the constants of `0688cb7`; estimate ÷ measured − 1):

| | upload | solve | memory | disk |
|---|---|---|---|---|
| 64 machines, `dam` 64,000, one run | +21% | +10% | +28% | +15% |
| 16 workers on an idle EPYC, `dam` 32,000, TLS, three runs | +19 to +25% | +22 to +28% | **+51 to +55%** | +18% |
| the same in the clear | **+30 to +46%** | +1 to +17% | | |
| 16 on a busy machine, 13,000, `dam` | +8% | +22% | +26% | +18% |
| the same, `random` in FP64 | +14% | +7% | +2% | +18% |
| the same, `dam` 10,000, in the clear | **+51%** | +1% | +25% | +18% |

Everything was too high, and each cause was an allowance of ours:

- We added a quarter to the upload for receiving the parts. It is gone.
- The model takes 11% off a kernel's peak, and the rehearsal already times real tiles. That is given back, and the usable bandwidth is 0.55.
- Memory was fitted to `runs.csv`, where the precision hardly mattered. Today's engine holds less in FP32. Shares of 50, 85 and 512 MB peaked at 172, 222 and
  705 to 855 MB, and 1,250 and 1,950 at 1,850 and 2,750: 1.3 shares + 120 MB. In FP64, 85, 128, 512 and 1,950 peaked at 276, 332, about 1,130 and 3,730: 1.8 shares.
- 100 load cases were put 58 to 82% too high. x is now charged one trip to each worker in a pass, and not two.

With these, four recorded rehearsals give uploads within 12% and solves within 17%. That is a fit, and a unit test holds it.

**Learning.** The queue's corrections were not reused, since they correct other readings. The job table already has each job's times, so the estimate
takes a weighted mean of measured ÷ modelled, and keeps nothing. One job of the same size removes nine tenths of the error. The queue still plans by its own figures,
so its `estimated_start_s` can differ from the estimate's wait.

**A mistake.** The first version read the clock inside `offload()`, which aborts a worker. The client then failed over and killed the other fifteen in
turn. Any request that crashes one worker will do that.
