#pragma once

// Before a function whose loops gain from wide vectors: it is compiled for each, and the processor's widest
// is chosen when the program starts. That is too early for a sanitizer, so its builds have only the plain
// one.
#if defined(__x86_64__) && !defined(__clang__)
#define FARSOLVE_VECTORISED [[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#else
#define FARSOLVE_VECTORISED
#endif
