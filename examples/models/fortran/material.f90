! The models of the folder above, in Fortran. They take the same data, and kernel.h has the equations.
!   gfortran -static -mavx2 material.f90 dam.f90 integrals.f90 collocation.f90 $(pkg-config --cflags --libs farsolve-model)
module material
  use, intrinsic :: iso_fortran_env, only: dp => real64
  implicit none

  integer, parameter :: run = 64  ! pairs of points that are computed together
  integer, parameter :: psi = 1, chi = 2, a = 3, b = 4, c = 5
  real(dp), parameter :: pi = acos(-1.0_dp)
  real(dp), protected :: kappa, shear_pa, density, damping, at_rest(5)

contains

  subroutine prepare_material(young_pa, poisson, its_density, its_damping)
    real(dp), intent(in) :: young_pa, poisson, its_density, its_damping
    kappa = (1 - 2*poisson)/(2 - 2*poisson)
    shear_pa = young_pa/(2 + 2*poisson)
    density = its_density
    damping = its_damping
    at_rest = [(1 + kappa)/(2*shear_pa), (kappa - 1)/(2*shear_pa), -kappa, 3*(kappa - 1), kappa]
  end subroutine

  subroutine radial_at_rest(f)
    real(dp), intent(out) :: f(run, 5)
    integer :: k
    do k = 1, 5
      f(:, k) = at_rest(k)
    end do
  end subroutine
end module
