# The example models

**Aim.** The generated `dam` as a model, so that `example --check` verifies its x, and complex elastodynamics at 5 ns an entry or less.

- One vectorised routine computes the kernel for a run of pairs, far ones and Gauss points alike. No lane depends on another, so an entry's bits cannot depend on the request.
- The model sums in another order than the generator, and differs by 2e-15 of a column's largest entry at n = 1,502. Centres and diameters must be the generator's to the bit: on a regular mesh,
  elements can lie exactly six diameters apart, where the rule changes.
- A diagonal block is a sum over its row. Putting those into the data file would hide a whole pass from every comparison, so each process computes those that it is asked for.
- The dynamic kernel cancels as 1/z² at low frequencies. Its terms were regrouped so that only one function does, and under |z| = 1/4 that is a series.

## Speed

Nanoseconds an entry at n = 250,000, on a busy machine (AMD EPYC). The first four are one `farsolve model check` each, which includes a share of the diagonal.

| | C, AVX-512 | Fortran, AVX2 |
|---|---|---|
| `dam` | 0.79 | 2.8 |
| `elastodynamics` | 2.1 | 4.9 |

| `dam` in C, called directly, two alternating runs | 192 × 336 | 1,023 × 3 | all diagonal blocks, s |
|---|---|---|---|
| at first | 0.45, 0.43 | 2.0, 1.9 | 26, 30 |
| roots and quotients in a loop of their own, and a short way for whole elements | 0.41, 0.38 | 1.1, 1.1 | 23, 24 |

The two changes were timed together, and the diagonal is extrapolated from 960 rows. Requests of 24 rows cost 0.56, since the columns are gathered for each.

## Is the physics right?

A unit cube was loaded with the tractions of a standing pressure wave, u = sin z. The mean error on its top was 0.0089, 0.0053, 0.0052 and 0.0029 with 3, 5, 10 and 15 elements along an edge, and 0.40 with the static kernel.
We had expected it to fall steadily. From 5 to 10 it does not, probably because the rule of one point comes into use.

## A trap

A Fortran module that passes `iso_c_binding` on made gfortran 12 refuse `c_f_pointer(c_loc(...))` in a program that also used it. Ours exports only its own names.
