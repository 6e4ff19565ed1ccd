# Details of the dense method's timings

These runs of 1e1ba22 lie behind rows of [the results](../docs/results.md), which has their method.

## Falling back to FP64

```sh needs=time
bench/run solve -n 24000 --example large-condition-1e10 --precision fp64     # then without --precision
```

| precision | attempts | solve, s | ratio | load | factor | refine | WAN ÷ matrix |
|---|---|---|---|---|---|---|---|
| `fp64` | FP64 | 27.0 | 1 | 1.6 | 23.1 | 2.2 | 1.82 |
| default | FP32, then FP64 | 40.3 | 1.49 | 3.3 | 34.1 | 2.4 | 2.71 |

This is one pair. Two earlier runs on an EPYC took as long, but the direct run there took 23.9 s, so they missed. FP32 is still given up
only when most of its arithmetic is done.

## A new right-hand side

```sh needs=time
bench/run solve -n 32000 --example dam --load-cases 1     # and for the other two
```

| matrix | first solve, s | the new one, s | ratio | for the client, s |
|---|---|---|---|---|
| `random`, FP64 | 51.1 | 2.7 | 0.05 | 3.9 |
| `dam`, default precision | 22.7 | 3.6 | 0.16 | 5.1 |
| `random`, default precision | 36.0 | 7.3 | 0.20 | 8.7 |

## Distance

```sh needs=time
bench/run solve -n 16000 -d 256 --precision fp64 --rtt-ms 25     # then 125
```

| round trip | factor, s | solve, s | WAN rounds | WAN ÷ matrix | largest worker, MB |
|---|---|---|---|---|---|
| 25 ms | 7.7 | 9.6 | 63 | 1.79 | 343 |
| 125 ms | 19.1 | 24.2 | 63 | 1.79 | 316 |
| limit | 20 more | 60 more | 75 | 2.0 | 592 |

## Our three rounds beside HPL

| our three rounds | upload | load | factor | refine | WAN ÷ matrix | largest worker, MB |
|---|---|---|---|---|---|---|
| `random`, FP64 | 12.6, 13.8, 13.0 | 2.9, 3.0, 2.4 | 46.8, 48.2, 43.9 | 2.6, 2.9, 2.8 | 1.79 to 1.80 | 974 to 1,034 |
| `dam`, in `bf16x3` | 13.2, 13.3, 11.9 | 2.1, 1.9, 1.5 | 17.1, 16.4, 14.6 | 3.4, 3.7, 3.1 | 0.93 | 679 to 716 |

All had d = 512, and 63 rounds between the sites. An upload sends 2.20 matrices more, and its client needs 299 MB.
