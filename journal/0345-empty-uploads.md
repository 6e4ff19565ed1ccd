# Uploads that hold room and send nothing

**Problem.** A claim lapsed only if nobody touched its upload, and asking for the upload again is a touch. A user without a quota, which is
the default, could so hold all the disks for one request a minute. A new id for each turn did as well, since a user who is never
served comes first in line. In the simulated cluster, another user's upload was still waiting after 400 s in both cases.

**Options.** Only the last was built.

- *A quota by default.* Any size that admits the largest job lets one user claim the disks.
- *Only a stored part counts as a touch.* That stops the first way and not the second. And a lapsed upload keeps its place in line, so it
  is granted again as soon as it asks.
- *A lapse sends its user to the back.* That needs a key for each user in etcd, and a user who cancels in time never lapses.
- *Judge users by what arrives.* A waiting upload already asks the workers how much the granted ones have stored. It now remembers the
  sum, and since when it has seen each user hold room. Once the sum has stood still for the time of a lapse, it stops counting those users'
  uploads. This adds nothing to etcd, and new ids do not help.

The time is kept for each user, and not once for the standstill: otherwise the second waiter would pass the first in the moment between
its grant and its first part.

Those who are passed keep their grants. If they then do send, the disks may be overdrawn, which is the stall of [0130](0130-claims.md).
To keep that rare for an honest client on a slow link, a thousandth of the claims in two minutes counts as progress. This figure was not tuned.

**Thousands of them.** Every upload that asks for room reads the list of all uploads. A user who is no admin and has no `--max-jobs` may now
have 256 open. The count is one more read from a nearby voter, for new ids only.

**Left open.** Empty uploads still cost each upload that they are in the way of two minutes. A trickle of real data holds its room.
