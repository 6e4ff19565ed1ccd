# A Helmholtz example whose answer is known

**Problem.** A complex example had to be a real engineering system, exist for every n, be generated row by row with the same bits everywhere, and have
an answer that owes nothing to our code.

- **A sphere**, since Rayleigh's series gives its field. A point source inside any other body would do too, but nobody wants that answer.
- **Burton and Miller's equation.** The frequency rises with n, so either plain equation would meet one of the interior's resonances at some n and seed. With zero
  pressure on the surface it needs no hypersingular integral. The test is at the first resonance, ka = π.
- **No quadrature near the singularity.** On a sphere the kernel depends only on the distance, so its whole integral is known, and the diagonal gets what the other
  elements leave of it. The elastic models do the same with a rigid translation. The error fell from 0.82% to 0.15% between n = 301 and 1,204.
- **A blown-out cube**, not elements of equal area. Those would make the matrix symmetric, and a transposed upload would pass every test.
- **Our own e^(iθ).** The C library's last bit depends on the CPU.

We had guessed that the example would be within 2% at n = 100. It is 2.1% there, and 0.34% at n = 1,000.

The matrix is kind: its condition estimate was 78 to 120 for n from 4,000 to 6,500. So the hard complex cases are other families, and the test of a kill and a site cut uses
`complex-random`, whose factors a replay that rounds differently would ruin ([0163](0163-replays-to-the-last-bit.md)).
