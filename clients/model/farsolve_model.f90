! For models in Fortran. Write these with bind(c), as farsolve_model.h describes them. Indices count from 0.
!
!   integer(c_int) function farsolve_model_open(data, size, parameter, model) bind(c)
!     type(c_ptr), value :: data;  integer(c_size_t), value :: size;  real(c_double), value :: parameter
!     type(farsolve_model_t), intent(inout) :: model
!
!   subroutine farsolve_model_fill(model, rows, row_count, cols, col_count, out) bind(c)
!     type(farsolve_model_t), intent(in) :: model
!     integer(c_int64_t), value :: row_count, col_count
!     integer(c_int64_t), intent(in) :: rows(row_count), cols(col_count)
!     real(c_double), intent(out) :: out(col_count, row_count)       ! or complex(c_double_complex)
!
!   subroutine farsolve_model_rhs(model, rows, row_count, out) bind(c)       ! optional: out(rhs_count, row_count)
module farsolve_model
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: farsolve_model_t, FARSOLVE_REAL, FARSOLVE_COMPLEX

  integer(c_int), parameter :: FARSOLVE_REAL = 1, FARSOLVE_COMPLEX = 2

  type, bind(c) :: farsolve_model_t
    integer(c_int64_t) :: n
    integer(c_int) :: type
    type(c_ptr) :: points
    type(c_ptr) :: state
    integer(c_int64_t) :: rhs_count
  end type
end module
