/* The part of libfarsolve.so that the Python package and the stand-ins use. The package carries its own copy
 * of the library, so this may change with any release, and it is not installed.
 *
 * An interpreter must get control back to see its signals, and its users' code must run in their own thread.
 * So a call works in threads of the library's, and calls nothing back: its caller asks what comes next.
 * Results and messages are as in farsolve.h. Requests and events are JSON. */
#ifndef FARSOLVE_CALLS_H
#define FARSOLVE_CALLS_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct farsolve_client farsolve_client;
typedef struct farsolve_call farsolve_call;

/* Reads a client.toml. `via`, unless it is empty, pins the client to one worker. Threads may share a client,
 * and it outlives a fork. */
int farsolve_client_open(const char* config, const char* via, farsolve_client** client);
void farsolve_client_free(farsolve_client* client);

/* operations.cpp has the requests. The client is NULL for those that need no cluster. */
int farsolve_call_begin(farsolve_client* client, const char* request, farsolve_call** call);
/* Waits up to `seconds`, and gives an object that lasts until the next time. It may have:
 *   progress   a list, with the latest report of each stage since the last time
 *   read       {input, first_row, rows, cols, address, afresh}: write those rows there, before asking again
 *              If `afresh`, none may come from a cache
 *   reply      the call has succeeded
 *   error      {code, message}: it has failed. The codes are the HTTP API's */
int farsolve_call_next(farsolve_call* call, double seconds, const char** event);
/* From any thread. Once it returns, the call begins no request and touches none of the caller's memory. */
void farsolve_call_stop(farsolve_call* call);
/* Stops it too. */
void farsolve_call_free(farsolve_call* call);

/* farsolve_open() for the stand-ins. The job finds its determinant_sign too. While the disks are short, the
 * call returns FARSOLVE_UNAVAILABLE and keeps its turn. So does a later one, if pins fill them. */
int farsolve_open_only_copy(const char* id, int64_t n, int type, int64_t* job);
/* For the stand-ins, whose program has no other copy of the matrix. `job` is a handle of farsolve.h, to a
 * solved job. The matrix is pinned while the handle is open, or a child lives that was forked meanwhile. If
 * the pin outlasts the handle, it then runs its time. After the pin, the matrix stays for as long as there is
 * room. Each handle has a pin of its own, unless the process was forked from one that held the matrix. */
int farsolve_hold_only_copy(int64_t job, int pin_outlasts_handle, int parent_holds);

#ifdef __cplusplus
}
#endif

#endif
