# The simulation stopped repeating itself

Found by the test suite.

**How it showed.** `RepeatsItselfFromTheSameSeed` failed for most seeds.

**Cause.** The roll call's marks travel in a protobuf map, whose order on the wire is random, and the trace covers every byte of every packet.

**Fix.** Requests are serialised deterministically, which sorts maps. It costs nothing for other messages, and the format is the same.
