# A cache without room for parity, again

**The problem** is that of [4711](4711-two-issues-that-stay.md): on short disks a cache loses its parity, and then a minority of the disks can take it. This is a second attempt, and it failed too.

**Tried,** in the store's simulation: eight disks of 32 MiB, caches of 2 MiB, and then three disks wiped. One run each. Each cell has the caches that could be read before the wipes, and after.

| caches | as it is: parity goes below half free | parity goes only just before caches do | parity never goes; the oldest caches do |
|---|---|---|---|
| 12 | 12, 12 | 12, 12 | 12, 12 |
| 20 | 20, 14 | 20, 20 | 20, 20 |
| 28 | 28, 10 | 28, 26 | 28, 26 |
| 40 | 40, 6 | 40, 21 | 20, 17 |
| 80 | 80, 0 | 80, 7 | 9, 4 |

- **The third rule** is the only one that could end the issue, since what it shows as stored would have parity. But it loses half of the caches or more with no fault at all, and one of those can be a program's only copy of A. Its survivors were not all safe either: the fullest disks had taken no pieces.
- **The second** moves the issue to fuller disks. It gains nothing on real ones: parity goes only below 16 GiB free, so "half" applies to disks under 32 GiB. Those would have next to no room at hand for an upload, which would then wait for an eviction.
- **Dropping only the second copy** was not built. On eight workers it would take 2.4 times a matrix in place of 3.5, and so move the issue by a third.

**No rule can end it.** To outlive the loss of f of w disks, a matrix must be whole on the other w − f, so it takes at least w/(w − f) times its size: nearly twice, for any minority. Disks that hold the caches less often than that must keep some weak, or evict them. Weak loses less.

So it stays a known issue. `cluster` counts such caches, and a pin gives one its parity back.
