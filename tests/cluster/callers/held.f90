! Factor now, solve later.
program held
  use farsolve
  implicit none
  integer, parameter :: n = 60
  real(8) :: a(n + 2, n), x(n, 2), b(n, 2)
  complex(8) :: z(n, n), c(n)
  type(farsolve_job) :: job
  integer :: i, info

  call random_number(a)
  call random_number(x)
  do i = 1, n
    a(i, i) = n
  end do
  call farsolve_open(job, "", n, FARSOLVE_REAL)
  call farsolve_lu_factor(job, a(:n, :))
  b = matmul(transpose(a(:n, :)), x)
  call farsolve_lu_solve(job, "T", b)
  if (maxval(abs(b - x)) > 1d-12) error stop "real"
  call farsolve_lu_solve(job, "X", b, info)
  if (info /= FARSOLVE_INVALID) error stop "trans"
  call farsolve_close(job)

  z = cmplx(a(:n, :), a(3:, :)/n, 8)
  call farsolve_open(job, "", n, FARSOLVE_COMPLEX)
  call farsolve_put(job, 1, 1, z)
  call farsolve_factor(job)
  c = matmul(conjg(transpose(z)), x(:, 1))
  call farsolve_lu_solve(job, "Conjugate", c)
  if (maxval(abs(c - x(:, 1))) > 1d-12) error stop "complex"
  print "(a)", "all is well"
end program
