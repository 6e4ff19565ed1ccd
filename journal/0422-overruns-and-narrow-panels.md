# An overrun counts as work, and a narrow panel is widened

**Overruns.** When a job's own estimate exceeded its booking, the whole excess was booked as idle, so the slower a job ran, the more jobs were put on top.
Counting all of the excess as work would be wrong too, since a job that waits for round trips leaves room however slow they are. So its work and its waiting are stretched alike.
That alone would not do: a newcomer of the same size then looks "much shorter" and may start at once, so it is stretched by the same factor. Batches of right-hand sides
that are still to go count as work.

**`--panel-width 1`.** On 8 local workers of a busy machine, n = 4,096 made 9 steps a second, and n = 12,000 made about 3, which is about an hour.
Refusing would come at the commit, after the upload, and the API already takes too wide a panel as the widest. So above n = 4,096 the width is raised until
there are at most 1,500 steps, the bound that the ladder's last rung already had. n = 12,000 then runs at d = 8, at 11 steps a second. Smaller jobs keep any width, because that is
how tests and tutorials make a job last; they hold little memory, and others run beside them.
