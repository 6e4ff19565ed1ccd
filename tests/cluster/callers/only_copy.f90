! One process. It says what p?gesv leaves, and then reads a line. With an argument, it calls p?getrf and p?gesvx.
program only_copy
  implicit none
  integer, parameter :: n = 40
  integer :: grid, da(9), db(9), pivots(2*n), more(10*n), info, i
  real(8) :: whole(n, n), a(n, n), lu(n, n), b(n), x(n), r(n), c(n), work(50*n), rcond, ferr(1), berr(1)
  character :: scaled = "N"

  call blacs_get(-1, 0, grid)
  call blacs_gridinit(grid, "R", 1, 1)
  call descinit(da, n, n, 8, 8, 0, 0, grid, n, info)
  call descinit(db, n, 1, 8, 8, 0, 0, grid, n, info)
  call random_number(whole)
  forall (i=1:n) whole(i, i) = n
  a = whole
  b = sum(whole, 2)
  if (command_argument_count() == 0) then
    call pdgesv(n, 1, a, 1, 1, da, pivots, b, 1, 1, db, info)
    call tell(b)
    read (*, *)
  else
    call pdgesvx("N", "N", n, 1, a, 1, 1, da, lu, 1, 1, da, pivots, scaled, r, c, b, 1, 1, db, x, 1, 1, db, &
                 rcond, ferr, berr, work, size(work), more, size(more), info)
    call tell(x + 0*rcond)
    call pdgetrf(n, n, a, 1, 1, da, pivots, info)
    call tell(b)
    call pdgerfs("N", n, 1, whole, 1, 1, da, a, 1, 1, da, pivots, b, 1, 1, db, x, 1, 1, db, ferr, berr, &
                 work, size(work), more, size(more), info)
    print "(i0)", info
  end if
  b = sum(whole, 2)
  call pdgetrs("N", n, 1, a, 1, 1, da, pivots, b, 1, 1, db, info)
  call tell(b)
  call blacs_exit(0)

contains

  subroutine tell(found)
    real(8), intent(in) :: found(n)
    print "(i0, 2(1x, a))", info, merge("A", "-", all(a == whole)), &
      merge("x", merge("?", "-", all(found /= found)), all(abs(found - 1) < 1d-9))
    flush (6)
  end subroutine

end program
