! A body whose loads vary as exp(iωt). The parameter is the frequency in hertz. elastodynamics.c has the equations.
module kernel
  use material
  implicit none
  private :: terms, per_metre, inverse_square, compliance, series, slowness_ratio, series_below

  integer, parameter :: parts = 2, terms = 11
  complex(dp) :: per_metre, inverse_square, compliance, series(terms)
  real(dp) :: slowness_ratio, series_below

contains

  logical function prepare(hertz)
    real(dp), intent(in) :: hertz
    complex(dp) :: term
    integer :: m
    prepare = hertz >= 0
    if (.not. prepare) print *, "the frequency must not be negative"
    compliance = 1/(shear_pa*cmplx(1, 2*damping, dp))
    per_metre = cmplx(0, 2*pi*hertz, dp)*sqrt(density*compliance)
    inverse_square = 1/per_metre**2
    slowness_ratio = sqrt(kappa)
    series_below = 0.25_dp/abs(per_metre)
    term = 0.5_dp
    do m = 2, terms + 1
      series(m - 1) = (1 - m)*(1 - slowness_ratio**m)*term
      term = -term*per_metre/(m + 1)
    end do
  end function

  ! Fortran's s*z would first make s complex.
  elemental complex(dp) function scaled(s, z)
    real(dp), value :: s
    complex(dp), value :: z
    scaled = cmplx(s*z%re, s*z%im, dp)
  end function

  ! exp(-rate·r): the series for a 16th of that without its whole turns, squared four times.
  subroutine decay(m, rate, r, re, im)
    integer, intent(in) :: m
    complex(dp), value :: rate
    real(dp), intent(in) :: r(run)
    real(dp), intent(out) :: re(run), im(run)
    real(dp), parameter :: rounder = 1.5_dp*2.0_dp**52
    real(dp) :: turns, angle, cosine, sine, growth
    complex(dp) :: power
    integer :: k, t
    do k = 1, m
      turns = r(k)*(rate%im/(2*pi))
      angle = (((turns + rounder) - rounder) - turns)*(pi/8)
      cosine = 1; sine = 1; growth = 1
      do t = 10, 2, -2
        cosine = 1 - cosine*(angle**2*(1.0_dp/(t*(t - 1))))
        sine = 1 - sine*(angle**2*(1.0_dp/(t*(t + 1))))
      end do
      do t = 12, 1, -1
        growth = 1 + growth*(r(k)*(rate%re/(16*t)))
      end do
      re(k) = cosine*(1/growth)
      im(k) = sine*angle*(1/growth)
    end do
    do k = 1, m
      power = cmplx(re(k), im(k), dp)
      do t = 1, 4
        power = power*power
      end do
      re(k) = power%re; im(k) = power%im
    end do
  end subroutine

  subroutine radial(m, r, f)
    integer, intent(in) :: m
    real(dp), intent(in) :: r(run)
    real(dp), intent(out) :: f(run, 5, parts)
    real(dp) :: shear(run, 2), pressure(run, 2)
    complex(dp) :: z, y, of_z, of_y, s, p, far, near, q, x, all(5)
    integer :: k, t
    call decay(m, per_metre, r, shear(:, 1), shear(:, 2))
    call decay(m, scaled(slowness_ratio, per_metre), r, pressure(:, 1), pressure(:, 2))
    do k = 1, m
      z = scaled(r(k), per_metre); of_z = cmplx(shear(k, 1), shear(k, 2), dp)
      y = scaled(slowness_ratio, z); of_y = cmplx(pressure(k, 1), pressure(k, 2), dp)
      s = (1 + z)*of_z
      p = (1 + y)*of_y
      far = scaled(1/r(k)**2, (s - p)*inverse_square)
      near = series(terms)
      do t = terms - 1, 1, -1
        near = series(t) + scaled(r(k), near)
      end do
      q = cmplx(merge(near%re, far%re, r(k) < series_below), merge(near%im, far%im, r(k) < series_below), dp)
      x = of_z - scaled(kappa, of_y) + scaled(3.0_dp, q)
      all(psi) = compliance*(of_z + q)
      all(chi) = compliance*x
      all(a) = scaled(-2.0_dp, x) - s
      all(b) = scaled(10.0_dp, x) + scaled(2.0_dp, s) - scaled(2*kappa, p)
      all(c) = scaled(-2.0_dp, x) + scaled(2*kappa - 1, p)
      f(k, :, 1) = real(all)
      f(k, :, 2) = aimag(all)
    end do
  end subroutine
end module
