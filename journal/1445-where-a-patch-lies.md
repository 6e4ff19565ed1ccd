# Where a patch lies

**Problem.** A job may replace or append rows and columns of a stored matrix, and sends only those.
They can be 10 GB each way. Every pass over A must see them, and a chain of patches must survive the
deletion of any of its jobs.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| what a patched matrix is | the root's parts, and a flat list of the patches that still show | merging patches on the server costs more with each link |
| how it pins its base | one use of the root, which lists the patches | one use for each layer passes etcd's 128 operations in a transaction |
| how columns are stored | by rows, in parts of 8 MiB with parity. In each epoch the reader of a root's part fetches its pieces once, and keeps them in at most an eighth of its memory | a piece beside each of the root's parts makes 31,250 tiny blocks at n = 250,000, and the parts' homes move |
| where rows and columns cross | the columns win, as in `A[I, :] = R` and then `A[:, J] = C`. The command line warns if they differ | an error would refuse what that numpy code accepts |
| what is known of the base | surveys are keyed by the patched matrix's name, so none is reused | a patch can remove a support |
| the C library's arrays | copied | Fortran passes temporaries |

The alternatives were reasoned about, not built.

## Numbers

`bench/run patches -n 16000 --pin --shapes 100+0 100+100 320+320` at c116615d: the dam, 16 pinned workers on
one quiet machine of 32 cores, three runs. numpy checked every answer.

| job | entries sent | factors | at the client, s | solve, s |
|---|---|---|---|---|
| all of A | 100% | new | 7.10–7.51 | 3.82–3.87 |
| a load case | none | old | 3.68–4.48 | 0.99–1.06 |
| 100 rows | 0.62% | old | 4.93–5.18 | 1.76–1.80 |
| 100 rows and 100 columns | 1.25% | old | 4.88–5.08 | 1.97–2.07 |
| 2% of rows and of columns | 4.00% | new | 7.09–7.14 | 3.71–3.78 |

On one machine the upload is nearly free, so the last line saves bytes and no time.
Not measured: n = 250,000, and a chain of fifty (`--shapes --chain 50`).

## What the tests found

- A dense session took its order from the layout, which is the base's when the factors are borrowed.
- Patches were first located just before Prepare was sent. In the simulation (seed 69) that wait let StartTeam
  overtake Prepare. They are now located beside the roll call.
