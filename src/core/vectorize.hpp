#pragma once

// Compiles a function once for each generation of vector units; the loader picks the best for the CPU.
// Sanitizers are not yet running when the loader does that, so their builds get the plain version only.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__SANITIZE_ADDRESS__)
#define FARSOLVE_VECTORIZED [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define FARSOLVE_VECTORIZED
#endif
