/* farsolve: solves very large dense systems Ax = b on a cluster, which $FARSOLVE_CONFIG names.
 *
 * A program opens a job, hands over A in blocks, commits it with b, and gets x. Many processes may open the
 * same id, set the same run, and each hand over some of A, in any layout and order. Each then flushes or
 * closes, and one commits.
 *
 * Every function may be called from any thread. Rows and columns count from 0. The library holds at most
 * 256 MB and a sixteenth of A, never more than 2.3 GB, and no pointer to the caller's data except a
 * callback's. A handle does not outlive a fork. */
#ifndef FARSOLVE_H
#define FARSOLVE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* What functions return. Up to 5, these are the exit codes of the farsolve command. */
enum {
  FARSOLVE_OK = 0,
  FARSOLVE_FAILED = 1,      /* the job failed or was cancelled */
  FARSOLVE_INVALID = 2,     /* a bad handle, size or number, or a job too large for the cluster */
  FARSOLVE_UNAVAILABLE = 3, /* the cluster is out of reach, or the job has not ended: repeat the call */
  FARSOLVE_CONFLICT = 4,    /* the id is taken by different numbers */
  FARSOLVE_NOT_FOUND = 5,   /* no such job, or not allowed */
  FARSOLVE_INCOMPLETE = 6,  /* entries of A are missing: hand them over, and commit again */
  FARSOLVE_SINGULAR = 7     /* the job failed: A is numerically singular, or does not determine x */
};

/* The sentence that goes with this thread's latest call, valid until its next. After a success it is empty,
 * except that farsolve_result() warns here if few of x's digits can be trusted. */
const char* farsolve_message(void);

/* An entry is a double, or two: as in double complex and std::complex<double>. */
enum { FARSOLVE_REAL = 1, FARSOLVE_COMPLEX = 2 };
/* The same with floats. Only the arrays of farsolve_commit(), farsolve_lu_factor() and farsolve_lu_solve()
 * may have these. */
enum { FARSOLVE_REAL_SINGLE = 3, FARSOLVE_COMPLEX_SINGLE = 4 };
/* As in CBLAS. */
enum { FARSOLVE_ROW_MAJOR = 101, FARSOLVE_COL_MAJOR = 102 };

/* Entry (i, j) is entry number i * row_stride + j * col_stride from `data` on. */
typedef struct {
  void* data;
  int64_t rows, cols;
  int64_t row_stride, col_stride;
  int type;
} farsolve_array;

/* These describe memory with the leading dimension `ld`. Only an array for x is written to. */
farsolve_array farsolve_row_major(int type, const void* data, int64_t rows, int64_t cols, int64_t ld);
farsolve_array farsolve_col_major(int type, const void* data, int64_t rows, int64_t cols, int64_t ld);
farsolve_array farsolve_vector(int type, const void* data, int64_t rows);

/* 0 is never a job, and a closed handle is never used again. */
typedef int64_t farsolve_job;

/* Begins the upload of an n x n matrix. What the cluster has of the same run is not sent again. Without an
 * id (NULL or ""), one is made up. Waits while the cluster's disks are short. */
int farsolve_open(const char* id, int64_t n, int type, farsolve_job* job);
/* A job for new right-hand sides on the stored matrix of another. It takes no blocks. */
int farsolve_open_on(const char* id, const char* matrix_of, farsolve_job* job);
/* These patch that matrix for such a job, and leave the other job's as it is. Row indices[k] becomes row k of
 * `rows`, and then column indices[k] becomes column k of `cols`. Indices past n append. All is copied: over
 * 32 MB to a file in $TMPDIR. A second call takes the place of the first. */
int farsolve_patch_rows(farsolve_job job, const int64_t* indices, int64_t count, farsolve_array rows);
int farsolve_patch_cols(farsolve_job job, const int64_t* indices, int64_t count, farsolve_array cols);
/* A job whose matrix a model computes. `program` and `data` name files, which are read now; `data` may be
 * NULL. It takes no blocks. See farsolve_model.h. */
int farsolve_open_model(const char* id, const char* program, const char* data, double parameter,
                        farsolve_job* job);
/* A job that exists, to wait for it or to get its x. */
int farsolve_attach(const char* id, farsolve_job* job);
/* Flushes a job that has not been committed, and frees the handle even if that fails. The job stays.
 * It fails with FARSOLVE_INVALID if the handle leaves blocks and has set no run, since nobody can commit
 * them. */
int farsolve_close(farsolve_job job);

/* For a program that has all of A in memory, in any order, this is the quickest way: in place of the blocks,
 * the commit and the result. A is read where it lies, and the solve starts before the cluster has a second
 * copy. It returns x as soon as that is verified and safe, even if the job is not acknowledged yet. Repeating
 * it with the same id sends only what is missing. */
int farsolve_solve(farsolve_job job, farsolve_array a, farsolve_array b, farsolve_array x);

/* Hands over the block of A that begins at (first_row, first_col). It is copied, and sent in the background.
 * Blocks may overlap where their numbers are the same. A block with a NaN or an infinity is refused whole. */
int farsolve_put(farsolve_job job, int64_t first_row, int64_t first_col, farsolve_array block);
/* The same for one process's share of a block-cyclic matrix, in tiles of tile_rows x tile_cols on a grid of
 * grid_rows x grid_cols processes. Its first tile begins at (first_row, first_col): in ScaLAPACK's terms, at
 * (MYROW * MB, MYCOL * NB). */
int farsolve_put_cyclic(farsolve_job job, int64_t first_row, int64_t first_col, int64_t tile_rows,
                        int64_t tile_cols, int64_t grid_rows, int64_t grid_cols, farsolve_array local);

/* Writes the entries of A from (first_row, first_col) on to `block`, and returns 0. Anything else stops it.
 */
typedef int (*farsolve_callback)(void* context, int64_t first_row, int64_t first_col, farsolve_array block);
/* Hands over rows x cols entries of A by asking for them, a few rows at a time, in a dense block of the given
 * order. farsolve_commit() asks again for those that the cluster has lost, so the context must last until
 * then. The callback runs only in the thread that made one of these two calls. */
int farsolve_fill(farsolve_job job, int64_t first_row, int64_t first_col, int64_t rows, int64_t cols,
                  int order, farsolve_callback callback, void* context);

/* Returns once the cluster has all that this handle was given. Any commit of its run may then take it. */
int farsolve_flush(farsolve_job job);

/* Sets an option:
 *   run          what farsolve_get() has given one process for this attempt to hand over A. Set it in the
 *                others before their first block. A commit takes only the blocks of its own run, and without
 *                one, or under a name of your own, only those of its own handle
 *   method       auto, low-rank or dense
 *   precision    auto or fp64
 *   coding       auto, raw or coded: whether A, whole or from a callback, travels in fewer bytes
 *   panel_width  columns per step; by default the service chooses
 *   transpose    N for A x = b, T for A^T x = b, or C for A^H x = b
 *   entry_error  the relative error of the entries of A and b, such as 1.2e-7 if they were floats
 *   keep         for how long after the job's end A stays stored, such as 7d, or none
 *   label        your own words for the job
 *   group        a name that it shares with other jobs
 *   stays        yes if the program keeps its blocks, and hands them over again whenever the commit is
 *                FARSOLVE_INCOMPLETE. If all its processes say so before their first block, a large job
 *                starts sooner, but a single crash can make its commit incomplete
 *   until        acknowledged, or ended: a commit then also returns once the job has ended, unless it
 *                keeps A */
int farsolve_set(farsolve_job job, const char* option, const char* value);
/* States each unknown's typical size, if a refusal blames the units: n real numbers above 0. They are copied.
 */
int farsolve_set_scales(farsolve_job job, farsolve_array scales);
/* Flushes, adds b, which has a column for each right-hand side, and returns once the job is acknowledged.
 * From then on it cannot be lost. A gap in A, or an overlap with different numbers, is named by rows and
 * columns. */
int farsolve_commit(farsolve_job job, farsolve_array b);
/* The same, with the b that the job's model computes. */
int farsolve_commit_model(farsolve_job job);

/* Waits until the job has ended, through any outage, and returns FARSOLVE_OK if it is solved. After about
 * `seconds`, unless that is negative, it gives up with FARSOLVE_UNAVAILABLE. */
int farsolve_wait(farsolve_job job, double seconds);
/* Waits, and writes x, which has b's shape and is complex if A or b is. x may be b's memory.
 * After a commit that has failed, in an outage too, the handle gets x, or learns how the job
 * has ended, only once a commit has succeeded. */
int farsolve_result(farsolve_job job, farsolve_array x);

/* Factor now, solve later. These two take the place of a commit: the first for all of A in memory, and the
 * second after blocks or patches. They return once A is saved and factored, or is found FARSOLVE_SINGULAR.
 *
 * If the id was made up, A is deleted when the handle is closed or the program exits. After a crash it stays
 * pinned for the option `keep`, by default 12h. With an id of yours it is pinned while the handle is open,
 * and for at least `keep`, by default 7d. */
int farsolve_lu_factor(farsolve_job job, farsolve_array a);
int farsolve_factor(farsolve_job job);
/* Solves A x = b, A^T x = b or A^H x = b, for a `trans` of 'N', 'T' or 'C'. The job may be any whose matrix
 * is stored, an attached one too. x is as for farsolve_result(), passes the same gate, and is written only on
 * success. A repeat may differ in its last bits. The call holds a copy of b. */
int farsolve_lu_solve(farsolve_job job, int trans, farsolve_array b, farsolve_array x);

/* Copies a field of the job's status, such as id, state or backward_error, as text. Without a field (NULL or
 * ""), it is the whole status in JSON. The field "run" is the handle's run. If it has none, the service
 * issues one, so ask before the first block. */
int farsolve_get(farsolve_job job, const char* field, char* text, size_t capacity);
int farsolve_cancel(farsolve_job job);
/* Drops the job's data and result. Its id stays taken. */
int farsolve_delete(farsolve_job job);

#ifdef __cplusplus
}
#endif

#endif
