#pragma once

#include <numbers>

#include "examples/bem/geometry.hpp"

// The fundamental solutions of an infinite elastic solid, for one equation at a time. Harmonic ones: Cruse
// and Rizzo, J. Math. Anal. Appl. 22 (1968).
namespace farsolve::examples::bem {

// A complex number whose arithmetic has no branches, so that loops over it vectorize.
struct Phasor {
  double re = 0, im = 0;
};

inline Phasor operator+(Phasor a, Phasor b) { return {a.re + b.re, a.im + b.im}; }
inline Phasor operator+(double a, Phasor b) { return {a + b.re, b.im}; }
inline Phasor operator-(Phasor a, Phasor b) { return {a.re - b.re, a.im - b.im}; }
inline Phasor operator*(double a, Phasor b) { return {a * b.re, a * b.im}; }
inline Phasor operator*(Phasor a, Phasor b) { return {a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }
inline Phasor reciprocal(Phasor a) { return 1 / (a.re * a.re + a.im * a.im) * Phasor{a.re, -a.im}; }

// e^−z, by Taylor's series for a 64th of it and six squarings.
[[gnu::always_inline]] inline Phasor decay(Phasor z) {
  constexpr double kTurn = 2 * std::numbers::pi, kRounder = 0x1.8p52;  // a sum with it has no fraction
  const double turns = (z.im * (1 / kTurn) + kRounder) - kRounder;
  const Phasor small = -1.0 / 64 * Phasor{z.re, z.im - turns * kTurn};
  Phasor sum{1, 0};
#pragma GCC unroll 10
  for (int k = 10; k > 0; --k) sum = 1 + 1.0 / k * small * sum;
#pragma GCC unroll 6
  for (int k = 0; k < 6; ++k) sum = sum * sum;
  return sum;
}

// What an equation Σ h·u = Σ g·t multiplies one element's displacement and traction by.
template <class Number>
struct Influence {
  Number hx, hy, hz, gx, gy, gz;

  friend Influence operator+(const Influence& a, const Influence& b) {
    return {a.hx + b.hx, a.hy + b.hy, a.hz + b.hz, a.gx + b.gx, a.gy + b.gy, a.gz + b.gz};
  }
  friend Influence operator*(double s, const Influence& a) {
    return {s * a.hx, s * a.hy, s * a.hz, s * a.gx, s * a.gy, s * a.gz};
  }
};

struct Solid {
  double young_pa;
  double poisson;
  double density = 0;  // kg/m³
  double damping = 0;  // hysteretic: the moduli are times 1 + 2i·damping

  double shear_pa() const { return young_pa / (2 + 2 * poisson); }
  double shear_speed() const { return std::sqrt(shear_pa() / density); }
  // The square of the ratio of the speeds of shear and pressure waves.
  double gamma() const { return (1 - 2 * poisson) / (2 - 2 * poisson); }
};

// Of a unit force along `force`, at distance `inverse`⁻¹ in direction e. U = (ψ·I − χ·e⊗e)/4πμ, and the
// arguments are r·ψ, r·χ, r²·ψ', r²·χ', with `compliance` 1/μ and `lame` λ/μ.
template <class Number>
[[gnu::always_inline]] inline Influence<Number> point_force(Vec force, Vec e, double inverse, Vec normal,
                                                            double weight, Number psi, Number chi,
                                                            Number psi_slope, Number chi_slope,
                                                            Number compliance, double lame) {
  const double along = dot(force, e), slope = dot(normal, e), across = dot(force, normal);
  const double first = weight * inverse * (0.25 * std::numbers::inv_pi), second = first * inverse;
  const Number shear = second * (psi_slope - chi);
  const Number h_force = slope * shear;
  const Number h_e = across * shear + second * along * slope * (4 * chi - 2 * chi_slope);
  const Number h_normal = second * along * (lame * (psi_slope - chi_slope - 2 * chi) - 2 * chi);
  const Number g_force = first * (compliance * psi), g_e = -first * along * (compliance * chi);
  return {force.x * h_force + e.x * h_e + normal.x * h_normal,
          force.y * h_force + e.y * h_e + normal.y * h_normal,
          force.z * h_force + e.z * h_e + normal.z * h_normal,
          force.x * g_force + e.x * g_e,
          force.y * g_force + e.y * g_e,
          force.z * g_force + e.z * g_e};
}

// Somigliana's identity for the displacement along `force`.
class StaticKernel {
 public:
  using Number = double;

  StaticKernel(const Solid& solid, Vec force)
      : force_(force),
        psi_((1 + solid.gamma()) / 2),
        chi_((solid.gamma() - 1) / 2),
        compliance_(1 / solid.shear_pa()),
        lame_(1 / solid.gamma() - 2) {}

  [[gnu::always_inline]] Influence<double> operator()(Vec r, Vec normal, double weight) const {
    const double inverse = 1 / norm(r);
    return point_force(force_, inverse * r, inverse, normal, weight, psi_, chi_, -psi_, -chi_, compliance_,
                       lame_);
  }

 private:
  Vec force_;
  double psi_, chi_, compliance_, lame_;
};

// The same for a motion that goes as e^(iωt).
class HarmonicKernel {
 public:
  using Number = Phasor;

  HarmonicKernel(const Solid& solid, Vec force, double radians_per_s)
      : force_(force),
        gamma_(solid.gamma()),
        ratio_(std::sqrt(gamma_)),
        inverse_ratio_(1 / ratio_),
        lame_(1 / gamma_ - 2) {
    const Phasor root{1, solid.damping};  // of 1 + 2i·damping, nearly
    k_ = Phasor{0, radians_per_s / solid.shear_speed()} * reciprocal(root);
    inverse_k_ = reciprocal(k_);
    compliance_ = 1 / solid.shear_pa() * reciprocal(root * root);
  }

  [[gnu::always_inline]] Influence<Phasor> operator()(Vec r, Vec normal, double weight) const {
    const double distance = norm(r), inverse = 1 / distance;
    const Phasor z = distance * k_, w = inverse * inverse_k_, v = inverse_ratio_ * w;
    const Phasor shear = decay(z), pressure = gamma_ * decay(ratio_ * z);
    const Phasor tails = shear * (w + w * w) - pressure * (v + v * v);
    const Phasor chi = shear - pressure + 3 * tails, front = -1 * (shear * (1 + z));
    return point_force(force_, inverse * r, inverse, normal, weight, shear + tails, chi, front - chi,
                       front + pressure * (1 + ratio_ * z) - 3 * chi, compliance_, lame_);
  }

 private:
  Vec force_;
  double gamma_, ratio_, inverse_ratio_, lame_;
  Phasor k_, inverse_k_, compliance_;
};

// The static identity for the traction along `force`, on a plane that faces `facing`. It is hypersingular.
class TractionKernel {
 public:
  using Number = double;

  TractionKernel(const Solid& solid, Vec force, Vec facing)
      : f_(force),
        m_(facing),
        nu_(solid.poisson),
        scale_(1 / (8 * std::numbers::pi * (1 - nu_))),
        twice_shear_pa_(2 * solid.shear_pa()) {}

  [[gnu::always_inline]] Influence<double> operator()(Vec r, Vec n, double weight) const {
    const double inverse = 1 / norm(r), rest = 1 - 2 * nu_, scale = weight * scale_ * inverse * inverse;
    const Vec e = inverse * r;
    const double fe = dot(f_, e), me = dot(m_, e), fm = dot(f_, m_), fn = dot(f_, n), mn = dot(m_, n),
                 ne = dot(n, e);
    const Vec both = me * f_ + fe * m_;
    const Vec g = scale * (rest * both + (3 * fe * me - rest * fm) * e);
    const Vec h =
        scale * twice_shear_pa_ * inverse *
        (3 * ne * nu_ * both + 3 * (ne * (rest * fm - 5 * fe * me) + nu_ * (fn * me + mn * fe)) * e +
         rest * (mn * f_ + fn * m_) + (3 * rest * fe * me - (1 - 4 * nu_) * fm) * n);
    return {h.x, h.y, h.z, g.x, g.y, g.z};
  }

 private:
  Vec f_, m_;
  double nu_, scale_, twice_shear_pa_;
};

}  // namespace farsolve::examples::bem
