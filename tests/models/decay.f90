! A kernel whose exp and cos gfortran would take from glibc's vector library.
integer(c_int) function farsolve_model_open(data, size, parameter, model) bind(c)
  use iso_c_binding
  use farsolve_model
  type(c_ptr), value :: data
  integer(c_size_t), value :: size
  real(c_double), value :: parameter
  type(farsolve_model_t), intent(inout) :: model
  model%n = 301
  farsolve_model_open = 0
end function

subroutine farsolve_model_fill(model, rows, row_count, cols, col_count, out) bind(c)
  use iso_c_binding
  use farsolve_model
  type(farsolve_model_t), intent(in) :: model
  integer(c_int64_t), value :: row_count, col_count
  integer(c_int64_t), intent(in) :: rows(row_count), cols(col_count)
  real(c_double), intent(out) :: out(col_count, row_count)
  real(c_double) :: y(col_count)
  integer(c_int64_t) :: i
  y = cols
  do i = 1, row_count
    out(:, i) = exp(-0.37d0 * abs(y - rows(i))) * cos(0.01d0 * (y - rows(i)))
  end do
end subroutine
