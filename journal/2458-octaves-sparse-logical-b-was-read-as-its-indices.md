# Octave's sparse logical b was read as its indices

Found by an independent check of the clients.

**How it showed.** After `b = sparse([1;0;1;0;0;1]) > 0; save -v7`, the service solved for b = (0, 2, 5, 0, 5, 8).

**Cause.** Octave 7 marks such a variable as dense bytes, and writes a sparse body. matio reads as many numbers as the shape says, past the end of their element.

**Fix.** A dense variable's element must have just that many numbers, and those of a logical one must not be indices. Otherwise the file is refused, with the cause. Octave cannot read it back either.

**Test.** `test_the_indices_of_octaves_sparse_logical_loads_are_not_taken_for_them`.

**Cost.** One more KiB is read.
