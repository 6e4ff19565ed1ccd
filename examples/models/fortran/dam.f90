! A body at rest.
module kernel
  use material
  implicit none

  integer, parameter :: parts = 1

contains

  logical function prepare(parameter)
    real(dp), intent(in) :: parameter
    prepare = .true.
  end function

  subroutine radial(m, r, f)
    integer, intent(in) :: m
    real(dp), intent(in) :: r(run)
    real(dp), intent(out) :: f(run, 5, parts)
    call radial_at_rest(f)
  end subroutine
end module
