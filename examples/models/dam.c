/* A body at rest. With the mesh of `dam`, `bridge` or `thin-walled`, it is that example, but for rounding. */
#define PARTS 1
#include "collocation.h"

static bool prepare(const Mesh* mesh, double parameter) { return (void)mesh, (void)parameter, true; }

INLINE Radials radial(double r) { return (void)r, (Radials){.re = at_rest}; }
