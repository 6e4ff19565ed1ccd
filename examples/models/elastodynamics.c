/* A body whose loads vary as exp(iωt). The parameter is the frequency in hertz. With the damping ratio ξ, the
 * shear modulus is μ·(1 + 2iξ). For z = iωr/c of the shear wave, and y = √κ·z of the pressure wave,
 *
 *   S = (1 + z)·exp(−z),   P = (1 + y)·exp(−y),   F = (S − P)/z²,   X = exp(−z) − κ·exp(−y) + 3F,
 *   μψ = exp(−z) + F,   μχ = X,   a = −S − 2X,   b = 10X + 2S − 2κP,   c = −2X − (1 − 2κ)·P. */
#define PARTS 2
#include <complex.h>

#include "collocation.h"

/* Compilers vectorise neither C's complex products nor its exp(). */
typedef struct {
  double re, im;
} Complex;

INLINE Complex split(double complex z) { return (Complex){creal(z), cimag(z)}; }
INLINE Complex scaled(double s, Complex a) { return (Complex){s * a.re, s * a.im}; }
INLINE Complex added(Complex a, double s, Complex b) { return (Complex){a.re + s * b.re, a.im + s * b.im}; }
INLINE Complex product(Complex a, Complex b) {
  return (Complex){a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re};
}

enum { TERMS = 11 };

static Complex per_metre, inverse_square, compliance; /* z/r, (r/z)² and 1/μ */
static double slowness_ratio;
/* For |z| < 1/4, S − P cancels. There F is its series in r. */
static Complex series[TERMS];
static double series_below;

static bool prepare(const Mesh* mesh, double hertz) {
  if (!(hertz >= 0)) return fprintf(stderr, "the frequency must not be negative\n"), false;
  const double complex mu = shear_pa * (1 + 2 * I * mesh->damping);
  const double complex k = I * 2 * M_PI * hertz / csqrt(mu / mesh->density);
  per_metre = split(k), inverse_square = split(1 / (k * k)), compliance = split(1 / mu);
  slowness_ratio = sqrt(kappa), series_below = 0.25 / cabs(k);
  double complex term = 0.5;
  for (int m = 2; m < TERMS + 2; term *= -k / ++m)
    series[m - 2] = split((1 - m) * (1 - pow(slowness_ratio, m)) * term);
  return true;
}

/* exp(−z), for Re z ≥ 0: the series for a 16th of z without its whole turns, squared four times. */
INLINE Complex decay(Complex z) {
  const double turns = z.im * (0.5 / M_PI), whole = (turns + 0x1.8p52) - 0x1.8p52;
  const double angle = (whole - turns) * (M_PI / 8), square = angle * angle, loss = z.re / 16;
  double cosine = 1, sine = 1, growth = 1;
#pragma GCC unroll 8
  for (int m = 10; m > 0; m -= 2) {
    cosine = 1 - cosine * (square * (1. / (m * (m - 1))));
    sine = 1 - sine * (square * (1. / (m * (m + 1))));
  }
#pragma GCC unroll 16
  for (int m = 12; m > 0; --m) growth = 1 + growth * (loss * (1. / m));
  Complex power = scaled(1 / growth, (Complex){cosine, sine * angle});
#pragma GCC unroll 4
  for (int m = 0; m < 4; ++m) power = product(power, power);
  return power;
}

INLINE Radials radial(double r) {
  const Complex z = scaled(r, per_metre), y = scaled(slowness_ratio, z), of_z = decay(z), of_y = decay(y);
  const Complex s = product((Complex){1 + z.re, z.im}, of_z), p = product((Complex){1 + y.re, y.im}, of_y);
  const Complex far = scaled((1 / r) * (1 / r), product(added(s, -1, p), inverse_square));
  Complex near = series[TERMS - 1];
#pragma GCC unroll 16
  for (int m = TERMS - 2; m >= 0; --m) near = added(series[m], r, near);
  const Complex f = {r < series_below ? near.re : far.re, r < series_below ? near.im : far.im};
  const Complex x = added(added(of_z, -kappa, of_y), 3, f);
  const Complex psi = product(compliance, added(of_z, 1, f)), chi = product(compliance, x);
  const Complex a = added(scaled(-2, x), -1, s), b = added(added(scaled(10, x), 2, s), -2 * kappa, p);
  const Complex c = added(scaled(-2, x), 2 * kappa - 1, p);
  return (Radials){{psi.re, chi.re, a.re, b.re, c.re}, {psi.im, chi.im, a.im, b.im, c.im}};
}
