! What the Fortran module adds to the C library: sections, expressions, callbacks, strings, and `info`.
module system
  implicit none
  integer, parameter :: n = 70, dp = kind(1d0)
  complex(dp) :: a(n, n)
  type node
    real(dp) :: load, u
  end type
  type coefficient
    real(dp) :: value
  end type
  type, extends(coefficient) :: with_slope
    real(dp) :: slope = 7
  end type
contains
  ! The descriptor of this transpose has the size of the declared type, which is that of a number.
  subroutine try_polymorphic(grid)
    use farsolve
    class(coefficient) :: grid(:, :)
    type(farsolve_job) :: job
    real(dp) :: copy(n, n), b(n), x(n)
    integer :: info
    call random_number(copy)
    call random_number(b)
    grid%value = copy
    call farsolve_open(job, "", n, FARSOLVE_REAL)
    call farsolve_put(job, 1, 1, transpose(grid%value), info)
    if (info /= FARSOLVE_OK) then
      if (index(farsolve_message(), "assign it to an array") == 0) error stop "refused for no good reason"
      call farsolve_put(job, 1, 1, transpose(copy))
    end if
    call farsolve_commit(job, b)
    call farsolve_result(job, x)
    if (maxval(abs(matmul(x, copy) - b)) > 1d-8) error stop "a wrong x for a polymorphic array"
    call farsolve_close(job)
  end subroutine

  subroutine try_one_call()
    use farsolve
    type(farsolve_job) :: job
    real(dp) :: padded(n + 3, n), b(n, 2), x(n, 2)
    call random_number(padded)
    call random_number(b)
    x = b
    call farsolve_open(job, "", n, FARSOLVE_REAL)
    call farsolve_solve(job, padded(2:n + 1, :), x)
    if (maxval(abs(matmul(padded(2:n + 1, :), x) - b)) > 1d-8) error stop "a wrong x from one call"
    call farsolve_close(job)
  end subroutine

  ! The second unknown is 2**60 times the first, if it is anything.
  subroutine try_scales()
    use farsolve
    type(farsolve_job) :: job
    real(dp) :: x(2)
    integer :: form, info
    x = 0
    do form = 1, 3
      call farsolve_open(job, "", 2, FARSOLVE_REAL)
      call farsolve_put(job, 1, 1, reshape([1d0, 1d0, 0.5d0**60, -0.5d0**60], [2, 2]))
      if (form == 2) call farsolve_set_scales(job, [1d0, 2d0**60])
      if (form == 3) call farsolve_set(job, "entry_error", "0")
      call farsolve_commit(job, [1d0, 1d0])
      call farsolve_result(job, x, info)
      if (info /= merge(FARSOLVE_SINGULAR, FARSOLVE_OK, form < 3)) error stop "a wrong verdict on scales"
      if (form < 3 .and. ((index(farsolve_message(), "its stated scales") > 0) .neqv. form == 2)) error stop "no scales"
      if (form == 3 .and. any(x /= [1, 0])) error stop "a wrong x with scales"
      call farsolve_close(job)
    end do
  end subroutine

  function loads_of(nodes) result(loads)
    type(node), target :: nodes(:)
    real(dp), pointer :: loads(:)
    loads => nodes%load
  end function

  ! gfortran 12 passes these wrongly too. A is the identity, and both pointers lead into the first column of `grid`.
  subroutine try_pointers(grid, loads, u)
    use farsolve
    type(node), target :: grid(n, n)
    real(dp), pointer :: loads(:), u(:, :)
    type(farsolve_job) :: job
    real(dp) :: eye(n, n), b(n), x(n)
    integer :: form, i, info
    b = grid(:, 1)%load
    do form = 1, 6
      eye = reshape([(merge(1, 0, mod(i, n + 1) == 0), i=0, n*n - 1)], [n, n])
      call farsolve_open(job, "", n, FARSOLVE_REAL)
      info = FARSOLVE_OK
      if (form == 1) call farsolve_put(job, 1, 1, loads(2:2), info)
      if (form == 1) eye(1, 1) = b(2)
      if (info == FARSOLVE_OK) call farsolve_put(job, 1, 1, eye)
      if (form == 2) call farsolve_commit(job, loads, info)
      if (form == 3) call farsolve_commit(job, loads(n:1:-1), info)
      if (form == 4) call farsolve_commit(job, loads_of(grid(:, 1)), info)
      if (info == FARSOLVE_OK .and. (form == 1 .or. form > 4)) call farsolve_commit(job, b)
      if (form == 5) call farsolve_result(job, u(:, 1), info)
      if (form == 6) call farsolve_result(job, u(:, 1:1), info)
      if (info == FARSOLVE_OK) then
        call farsolve_result(job, x)
        if (form == 3) x = x(n:1:-1)
        if (form > 4) x = grid(:, 1)%u
        if (maxval(abs(matmul(eye, x) - b)) > 1d-10) error stop "a wrong x for a pointer to a component"
      else if (index(farsolve_message(), "assign it to an array") == 0) then
        error stop "a pointer to a component is refused for no good reason"
      end if
      if (any(grid(:, 1)%load /= b)) error stop "x has overwritten another component"
      call farsolve_close(job)
    end do
  end subroutine

  subroutine complex_entries(first_row, first_col, block)
    integer, intent(in) :: first_row, first_col
    complex(dp), intent(out) :: block(:, :)
    block = a(first_row:first_row + size(block, 1) - 1, first_col:first_col + size(block, 2) - 1)
  end subroutine

  subroutine real_entries(first_row, first_col, block)
    integer, intent(in) :: first_row, first_col
    real(dp), intent(out) :: block(:, :)
    block = real(a(first_row:first_row + size(block, 1) - 1, first_col:first_col + size(block, 2) - 1))
  end subroutine
end module

program caller
  use farsolve
  use system
  implicit none
  type(node) :: nodes(n)
  type(node), target :: grid(n, n)
  real(dp), pointer :: field(:, :), loads(:)
  type(farsolve_job) :: job, adjoint
  complex(dp) :: b(n, 2), x(n + 5, 2), parts(n, n)
  integer :: form
  real(dp) :: re(n, n), im(n, n), y(n)
  character(60) :: id, label
  integer :: info

  call random_number(re)
  call random_number(im)
  a = cmplx(re, im, dp)
  b = a(:, 1:2)*a(:, 3:4)

  call farsolve_open(job, "", n, FARSOLVE_COMPLEX)
  call farsolve_put(job, 1, 1, a(:, 1))
  call farsolve_put(job, 1, 2, a(1:1, 2:30))
  call farsolve_put_cyclic(job, 2, 2, [1, 29], [2, 1], a(2::2, 2:30))
  call farsolve_put_cyclic(job, 3, 2, [1, 29], [2, 1], a(3::2, 2:30))
  call farsolve_commit(job, b, info)
  if (info /= FARSOLVE_INCOMPLETE .or. index(farsolve_message(), "columns 30-69") == 0) error stop "a gap"
  call farsolve_fill_real(job, 1, 31, n, 40, real_entries, info)
  if (info /= FARSOLVE_INVALID) error stop "a real callback for a complex matrix"
  call farsolve_fill_complex(job, 1, 31, n, 40, complex_entries)
  call farsolve_set(job, "label", "from Fortran   ")
  call farsolve_commit(job, b)
  call farsolve_wait(job)
  call farsolve_result(job, x(n:1:-1, :))
  if (maxval(abs(matmul(a, x(n:1:-1, :)) - b)) > 1d-11) error stop "a wrong x"
  call farsolve_get(job, "label", label)
  if (label /= "from Fortran") error stop "a wrong label"

  call farsolve_get(job, "id", id)
  call farsolve_open_on(adjoint, "", id)
  call farsolve_set(adjoint, "transpose", "C")
  call farsolve_commit(adjoint, b(:, 1))
  call farsolve_result(adjoint, x(:n, 1))
  if (maxval(abs(matmul(conjg(transpose(a)), x(:n, 1)) - b(:, 1))) > 1d-11) error stop "a wrong adjoint"
  call farsolve_close(adjoint)
  block
    type(farsolve_job) :: patched
    complex(8) :: changed(n, n)
    changed = a
    changed([5, 1], :) = 2*a([5, 1], :)
    changed(:, n) = -changed(:, n)
    call farsolve_open_on(patched, "", id)
    call farsolve_patch_rows(patched, [5, 1], 2*a([5, 1], :))
    call farsolve_patch_cols(patched, [n], changed(:, n))
    call farsolve_commit(patched, b(:, 1))
    call farsolve_result(patched, x(:n, 1))
    if (maxval(abs(matmul(changed, x(:n, 1)) - b(:, 1))) > 1d-11) error stop "a wrong x for a patch"
    call farsolve_close(patched)
  end block
  call farsolve_close(job)

  call farsolve_open(job, "", n, FARSOLVE_REAL)
  y = transfer(int(z"7ff4000000000000", 8), 1d0)  ! what -finit-real=snan leaves in an entry that was never set
  call farsolve_put(job, 1, 5, y, info)
  if (info /= FARSOLVE_INVALID .or. index(farsolve_message(), "NaN at row 0, column 4") == 0) error stop "a NaN"
  call farsolve_fill_real(job, 1, 1, n, n, real_entries)
  call farsolve_commit(job, im(1, :))
  call farsolve_result(job, y)
  if (maxval(abs(matmul(re, y) - im(1, :))) > 1d-11) error stop "a wrong real x"
  call farsolve_close(job)

  ! Expressions and components, which the compiler passes as temporaries.
  call farsolve_open(job, "", n, FARSOLVE_REAL)
  call farsolve_put(job, 1, 1, 2*re(:, 1))
  call farsolve_put(job, 1, 2, 2*re(1:1, 2:))
  call farsolve_put(job, 2, 2, 2*re(2:, 2:))
  nodes%load = im(:, 1)
  call farsolve_commit(job, nodes%load)
  call farsolve_result(job, nodes%u)
  if (maxval(abs(matmul(2*re, nodes%u) - im(:, 1))) > 1d-10) error stop "a wrong x for real temporaries"
  call farsolve_close(job)
  call farsolve_open(job, "", n, FARSOLVE_COMPLEX)
  call farsolve_put(job, 1, 1, conjg(a(:, 1)))
  call farsolve_put(job, 1, 2, conjg(a(:, 2:)))
  call farsolve_commit(job, -b)
  call farsolve_result(job, x(:n, :))
  if (maxval(abs(matmul(conjg(a), x(:n, :)) + b)) > 1d-10) error stop "a wrong x for complex temporaries"
  call farsolve_close(job)

  ! The transpose of a component, which gfortran 12 passes wrongly. It may be refused, and must not be misread.
  grid%load = im
  grid%u = transpose(re)
  field => grid%u
  parts = cmplx(im, field, dp)
  do form = 1, 4
    call farsolve_open(job, "", n, FARSOLVE_REAL)
    if (form == 1) call farsolve_put(job, 1, 1, transpose(field), info)
    if (form == 2) call farsolve_put_cyclic(job, 1, 1, [n, n], [1, 1], transpose(field), info)
    if (form == 3) call farsolve_put(job, 1, 1, transpose(grid%u), info)
    if (form == 4) call farsolve_put(job, 1, 1, transpose(parts%im), info)
    if (info == FARSOLVE_OK) then
      call farsolve_commit(job, im(:, 1))
      call farsolve_result(job, y)
      if (maxval(abs(matmul(re, y) - im(:, 1))) > 1d-10) error stop "a wrong x for a transposed component"
    else if (index(farsolve_message(), "assign it to an array") == 0) then
      error stop "a transposed component is refused for no good reason"
    end if
    call farsolve_close(job)
  end do
  loads => grid(:, 1)%load
  call try_pointers(grid, loads, field)
  block
    type(with_slope) :: extended(n, n)
    call try_one_call()
  call try_scales()
  call try_polymorphic(extended)
  end block
  print "(a)", "all is well"
  call farsolve_flush(job)  ! stops the program
end program
