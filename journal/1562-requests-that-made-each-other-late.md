# Requests that made each other late

The runs of [1505](1505-the-main-job-again-on-separate-machines.md) left each machine's CPU counters, second by second. They showed two places where a hedge fed the delay that set it off. Both causes are from reading the code beside those counters.

**The first round, 43 s at n = 1,000,000.** For 28 s the median machine was all but never idle, and only 29% of its time was ours: the rest was its kernel's and its host's.
Each host asked 977 strips at once, for 150 MB. That takes seconds, so after 0.4 s it asked nearly every twin too, and pinged every holder meanwhile.
Now 32 are asked at a time, and each host begins at another strip. One request to each holder would have needed a second way to reach the twins.

**The model's file.** The first worker of a site stayed busy for 20 s of the commit, while the median one idled. The file comes down a tree of three levels, whole, and every worker had the patience for one.
So the leaves soon asked their grandparents, and then all asked the root. Patience now grows with depth. A late share of b also went to the next worker, which waits for the same parent. It now goes a quarter of the cluster away.

**A pass at 250,000** cost the median machine about 1 s of CPU, not the calculated 0.3. The rest was the wait for the last readers, in which the coordinator was among the busiest. With over 48 workers it now evaluates no part.

## Looked at, and left

| | |
|---|---|
| a third holder of each shelf | Both holders of some shelf are paused for about 6% of the time, by calculation. The coordinator itself is for 7% |
| telling late readers that a pass is over | They read on for up to 15 s at a million. But in a load case at 250,000, the solves just after a pass were no slower than the others |
| shelves on quick machines | **Our wrong guess** was that solves wait for paused holders. A load case's took 0.27 s each, and a first job's 0.8 to 1.1. Those also wait for the shelves to be filled, and run beside the saving of the factors and a pass. A model's job knows no worker's pace, so it spares none |
